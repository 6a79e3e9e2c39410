add_executable(crpc_tool commands.cc main.cc output.cc)
set_target_properties(crpc_tool PROPERTIES OUTPUT_NAME crpc)
find_package(Boost REQUIRED)
target_link_libraries(crpc_tool PRIVATE crpc::crpc Boost::headers CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)
