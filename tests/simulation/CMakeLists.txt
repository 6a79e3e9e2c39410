find_package(CLI11 REQUIRED)

add_library(crpc_datagram_cipher STATIC datagram_cipher.cc)
target_include_directories(crpc_datagram_cipher PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(crpc_datagram_cipher PUBLIC crpc::testing fmt::fmt)

add_library(crpc_simulation STATIC
  call_history.cc cluster.cc credit_checker.cc datagram_text.cc delayed_holder.cc fault_injector.cc fleet.cc frame_checker.cc
  liveness_checker.cc queue_checker.cc routing_history.cc routing_scenario.cc run_seed.cc wire_checker.cc
  workload.cc)
target_link_libraries(crpc_simulation PUBLIC crpc_datagram_cipher)

add_executable(crpc-simulate simulate_main.cc)
target_link_libraries(crpc-simulate PRIVATE crpc_simulation replica_test_support CLI11::CLI11)
add_executable(crpc-simulate-fleet fleet_main.cc)
target_link_libraries(crpc-simulate-fleet PRIVATE crpc_simulation CLI11::CLI11)

crpc_add_test(simulation_test crpc_simulation)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize" OR NOT CMAKE_BUILD_TYPE STREQUAL "Release")
  target_compile_definitions(simulation_test PRIVATE CRPC_SEEDS_PER_SHARD=75)
else()
  target_compile_definitions(simulation_test PRIVATE CRPC_SEEDS_PER_SHARD=1500)
endif()
