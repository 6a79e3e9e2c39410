# Messages, accounts, request generation and latency summaries. It opens no socket, so that the
# benchmarks' TCP and gRPC peers run the same calls.
file(GLOB workload_sources CONFIGURE_DEPENDS workload/*.cc)
add_library(ledger_workload STATIC ${workload_sources})
target_include_directories(ledger_workload PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(ledger_workload PUBLIC crpc::crpc CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)

# The commands, as a library so that tests can link their parts.
file(GLOB command_sources CONFIGURE_DEPENDS cluster/*.cc common/*.cc load/*.cc serve/*.cc)
add_library(ledger_commands STATIC ${command_sources})
find_package(ZLIB REQUIRED)
target_link_libraries(ledger_commands PUBLIC ledger_workload crpc::etcd PRIVATE ZLIB::ZLIB)

add_executable(crpc-ledger main.cc)
target_compile_definitions(crpc-ledger PRIVATE CRPC_VERSION="${PROJECT_VERSION}")
target_link_libraries(crpc-ledger PRIVATE ledger_commands)
