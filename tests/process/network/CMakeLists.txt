if(NOT CRPC_BUILD_PROGRAMS)
  return()
endif()

crpc_add_test(network_test nlohmann_json::nlohmann_json)
target_sources(network_test PRIVATE main.cc network_namespace.cc)
target_compile_definitions(network_test PRIVATE CRPC_LEDGER_PATH="$<TARGET_FILE:crpc-ledger>"
                                                CRPC_CXX_FLAGS="${CMAKE_CXX_FLAGS}")
add_dependencies(network_test crpc-ledger)
