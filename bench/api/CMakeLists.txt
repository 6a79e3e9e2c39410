add_executable(crpc-bench-api burst_loop.cc dead_backend.cc fan_out.cc main.cc paths.cc promotion.cc)
target_link_libraries(crpc-bench-api PRIVATE ledger_workload crpc::replication)
