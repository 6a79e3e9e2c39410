crpc_add_test(storage_test crpc::replication_testing ISAL::ISAL)
target_compile_definitions(storage_test PRIVATE CRPC_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

add_executable(crpc-measure-storage storage_benchmark.cc)
target_include_directories(crpc-measure-storage PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(crpc-measure-storage PRIVATE crpc::replication fmt::fmt)
