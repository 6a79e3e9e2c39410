if(NOT CRPC_BUILD_PROGRAMS)
  return()
endif()

crpc_generate_stubs(store_stubs PROTOS protos/store/blobs.proto protos/store/messages.proto protos/store/store.proto
                    IMPORT_DIRECTORIES protos)
crpc_add_test(calls_test store_stubs crpc::testing)
# The loopback and simulation fixtures cannot share a translation unit.
set_target_properties(calls_test PROPERTIES UNITY_BUILD OFF)

find_package(Python3 REQUIRED)
add_test(NAME protoc_plugin COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/plugin_test.py
                                    $<TARGET_FILE:protobuf::protoc> $<TARGET_FILE:protoc-gen-crpc> ${CMAKE_CXX_COMPILER}
                                    "-I$<JOIN:$<TARGET_PROPERTY:protobuf::libprotobuf,INTERFACE_INCLUDE_DIRECTORIES>,;-I>"
                            COMMAND_EXPAND_LISTS)
