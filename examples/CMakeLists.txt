# Builds `name`.cc as crpc-example-`name` and runs it as a test. Further arguments are libraries to link.
function(crpc_add_example name)
  add_executable(crpc-example-${name} ${name}.cc)
  target_link_libraries(crpc-example-${name} PRIVATE crpc::crpc ${ARGN})
  add_test(NAME example.${name} COMMAND crpc-example-${name})
endfunction()

crpc_add_example(hello)
crpc_add_example(coroutine)
crpc_add_example(typed)

find_package(Boost 1.70 QUIET)
if(Boost_FOUND)
  crpc_add_example(asio Boost::headers)
  crpc_add_example(prometheus Boost::headers)
endif()

find_package(Protobuf QUIET)
if(Protobuf_FOUND AND Protobuf_PROTOC_EXECUTABLE)
  crpc_add_example(protobuf protobuf::libprotobuf)
  protobuf_generate_cpp(generated_sources generated_headers balance.proto)
  target_sources(crpc-example-protobuf PRIVATE ${generated_sources} ${generated_headers})
  target_include_directories(crpc-example-protobuf SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endif()
