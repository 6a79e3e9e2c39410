add_executable(crpc_tool closed_streams.cc cluster_commands.cc commands.cc main.cc output.cc
  recovery_proposal.cc shard_report.cc shard_state.cc)
set_target_properties(crpc_tool PROPERTIES OUTPUT_NAME crpc)
target_compile_definitions(crpc_tool PRIVATE CRPC_VERSION="${PROJECT_VERSION}")
find_package(Boost REQUIRED)
target_link_libraries(crpc_tool PRIVATE crpc::etcd Boost::headers CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)
