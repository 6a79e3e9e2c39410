crpc_add_test(storage_test crpc::replication_testing ISAL::ISAL)
target_compile_definitions(storage_test PRIVATE CRPC_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
