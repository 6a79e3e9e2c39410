# Messages, accounts, request generation and latency summaries. It opens no socket, so that the
# benchmarks' TCP and gRPC peers run the same calls.
file(GLOB workload_sources CONFIGURE_DEPENDS workload/*.cc)
add_library(ledger_workload STATIC ${workload_sources})
target_include_directories(ledger_workload PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(ledger_workload PUBLIC crpc::crpc CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)
