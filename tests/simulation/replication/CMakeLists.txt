add_library(replica_test_support STATIC bank_cluster.cc bank_workload.cc fault_schedule.cc history_checker.cc
                                        limit_seed.cc replication_seed.cc zone_failure.cc)
target_include_directories(replica_test_support PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(replica_test_support PUBLIC crpc::replication_testing fmt::fmt)

find_package(CLI11 REQUIRED)
add_executable(crpc-simulate-zone zone_main.cc)
target_link_libraries(crpc-simulate-zone PRIVATE replica_test_support CLI11::CLI11)

crpc_add_test(replication_simulation_test replica_test_support)
