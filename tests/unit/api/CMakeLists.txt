set(CRPC_LAYOUT_SEED 1 CACHE STRING "The seed of the message types that tests/unit/api generates")

find_package(Python3 REQUIRED)
# Generated during configuration, so that clang-tidy finds the file without a build.
execute_process(COMMAND ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/generate_layouts.py ${CRPC_LAYOUT_SEED} 120
                        ${CMAKE_CURRENT_BINARY_DIR}/generated_layouts.tmp COMMAND_ERROR_IS_FATAL ANY)
file(COPY_FILE ${CMAKE_CURRENT_BINARY_DIR}/generated_layouts.tmp ${CMAKE_CURRENT_BINARY_DIR}/generated_layouts.inc
     ONLY_IF_DIFFERENT)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS generate_layouts.py)

# The presets supply the compilers.
foreach(level IN ITEMS O0 O2)
  add_executable(layout_${level}_test layout_test.cc)
  target_compile_options(layout_${level}_test PRIVATE -${level})
  target_include_directories(layout_${level}_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(layout_${level}_test PRIVATE crpc::crpc GTest::gtest_main)
  add_test(NAME layouts.${level} COMMAND layout_${level}_test)
  set_tests_properties(layouts.${level} PROPERTIES LABELS layout_${level}_test)
endforeach()

# Each type either fails to compile at the check of its padding, or has that cleared.
foreach(message IN ITEMS WithConstructor WithLongArray WithNestedClass WithConstructorTemplate)
  add_test(NAME layouts.padding_of_${message}
           COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/check_padding.py ${CMAKE_CXX_COMPILER} ${message})
endforeach()
