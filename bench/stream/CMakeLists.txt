add_executable(crpc-bench-stream main.cc)
target_link_libraries(crpc-bench-stream PRIVATE ledger_workload)
