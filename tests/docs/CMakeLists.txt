if(NOT CRPC_BUILD_PROGRAMS)
  return()
endif()
find_package(Python3 3.10 REQUIRED COMPONENTS Interpreter)
add_test(NAME docs COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/docs_test.py)

# The C++ samples of docs/ are compiled as printed, but not linked.
file(GLOB pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/docs/*.md)
add_custom_command(
  OUTPUT samples.cc
  COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/extract_samples.py samples.cc ${pages}
  DEPENDS extract_samples.py ${pages}
  VERBATIM)
crpc_generate_stubs(docs_stubs PROTOS bank.proto)
add_library(docs_samples OBJECT ${CMAKE_CURRENT_BINARY_DIR}/samples.cc)
target_include_directories(docs_samples PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_options(docs_samples PRIVATE -O0 -Wno-unused -Wno-unused-parameter
                                            $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
target_link_libraries(docs_samples PRIVATE docs_stubs)
