find_package(CLI11 REQUIRED)

add_library(crpc_consensus_simulation STATIC
  fault_schedule.cc model_state.cc run_consensus_seed.cc safety_checker.cc simulated_operator.cc simulated_process.cc
  simulated_shard.cc ${PROJECT_SOURCE_DIR}/tools/crpc/recovery_proposal.cc ${PROJECT_SOURCE_DIR}/tools/crpc/shard_state.cc)
target_include_directories(crpc_consensus_simulation
  PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/tools/crpc)
target_link_libraries(crpc_consensus_simulation PUBLIC crpc::replication_testing fmt::fmt)

add_executable(crpc-simulate-consensus simulate_consensus_main.cc)
target_link_libraries(crpc-simulate-consensus PRIVATE crpc_consensus_simulation CLI11::CLI11)

crpc_add_test(consensus_test crpc_consensus_simulation)
