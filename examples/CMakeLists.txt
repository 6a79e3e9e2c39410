# Builds `name`.cc as crpc-example-`name` and runs it as a test. Further arguments are libraries to link.
function(crpc_add_example name)
  add_executable(crpc-example-${name} ${name}.cc)
  target_link_libraries(crpc-example-${name} PRIVATE crpc::crpc ${ARGN})
  add_test(NAME example.${name} COMMAND crpc-example-${name})
endfunction()

crpc_add_example(hello)
crpc_add_example(coroutine)
crpc_add_example(typed)
crpc_add_example(transfer)
crpc_add_example(prometheus)
crpc_add_example(replicated_counter crpc::replication)

# The README's program, exactly as printed and with every warning of -Wall and -Wextra.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/README.md)
file(READ ${PROJECT_SOURCE_DIR}/README.md readme)
string(REGEX MATCH "```cpp([^`]*)```" code_block "${readme}")
file(CONFIGURE OUTPUT readme.cc CONTENT "${CMAKE_MATCH_1}" @ONLY)
crpc_add_example(readme)
target_compile_options(crpc-example-readme PRIVATE -Wmissing-field-initializers -Werror $<$<CXX_COMPILER_ID:GNU>:-Wrestrict>)

find_package(Boost 1.70 QUIET)
if(Boost_FOUND)
  crpc_add_example(asio Boost::headers)
endif()

if(TARGET crpc::protoc-gen-crpc)
  crpc_generate_stubs(balance_stubs PROTOS balance.proto)
  crpc_add_example(protobuf balance_stubs)
  add_subdirectory(payments)
endif()
