add_executable(crpc-bench-gather main.cc)
target_link_libraries(crpc-bench-gather PRIVATE ledger_workload)
