find_package(CLI11 REQUIRED)

add_library(crpc_control_scenarios STATIC families.cc loss_based_flow.cc named_scenarios.cc run_scenario.cc
            scenario.cc score.cc shapes.cc shared_link.cc)
target_include_directories(crpc_control_scenarios PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(crpc_control_scenarios PUBLIC crpc::testing fmt::fmt)

add_executable(crpc-simulate-control main.cc report.cc)
target_link_libraries(crpc-simulate-control PRIVATE crpc_control_scenarios CLI11::CLI11)
