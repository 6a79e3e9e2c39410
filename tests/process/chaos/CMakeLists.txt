# The relay and the checker implement docs/protocol.md by themselves and must not link crpc.
if(NOT CRPC_BUILD_PROGRAMS)
  return()
endif()

add_library(chaos_common INTERFACE)
target_include_directories(chaos_common INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(chaos_common INTERFACE Boost::headers CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)

add_library(chaos_auditor STATIC relay/connection_auditor.cc relay/decryptor.cc relay/datagram_auditor.cc)
target_link_libraries(chaos_auditor PUBLIC chaos_common OpenSSL::Crypto ISAL::ISAL)

add_executable(chaos-relay relay/main.cc relay/relay.cc)
target_link_libraries(chaos-relay PRIVATE chaos_auditor)

add_executable(chaos-tap relay/tap_main.cc)
target_link_libraries(chaos-tap PRIVATE chaos_auditor)

file(GLOB checker_sources CONFIGURE_DEPENDS checker/*.cc)
add_executable(chaos-checker ${checker_sources})
target_link_libraries(chaos-checker PRIVATE chaos_common)

add_executable(chaos-server api/server.cc)
add_executable(chaos-client api/client.cc api/workload.cc)
foreach(name server client)
  target_link_libraries(chaos-${name} PRIVATE chaos_common crpc::crpc)
endforeach()
if(CRPC_BUILD_PYTHON)
  string(CONCAT launcher "#!/bin/sh\nPYTHONPATH='${PROJECT_BINARY_DIR}/python' "
                "exec '$<TARGET_FILE:Python::Interpreter>' '${CMAKE_CURRENT_SOURCE_DIR}/api/python_client.py' \"$@\"\n")
  file(GENERATE OUTPUT ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/chaos-python-client CONTENT "${launcher}"
       FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
endif()

add_executable(chaos_auditor_test auditor_test.cc)
target_link_libraries(chaos_auditor_test PRIVATE chaos_auditor GTest::gmock GTest::gtest_main)
add_test(NAME chaos_auditor COMMAND chaos_auditor_test)

set(binary_directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
foreach(scenario ledger api backlog)
  add_test(NAME chaos_${scenario} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run ${scenario} --short
                                          --binary-directory ${binary_directory})
endforeach()
add_test(NAME chaos_checker COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/checker_test.py)
add_test(NAME chaos_runner COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/run_faults_test.py)
add_test(NAME chaos_delay_monitor COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/delay_monitor_test.py)
add_test(NAME wireshark_dissector COMMAND python3 ${PROJECT_SOURCE_DIR}/tools/wireshark/dissector_test.py)
set_tests_properties(chaos_ledger chaos_api chaos_backlog PROPERTIES PROCESSORS 2)
set_tests_properties(chaos_checker chaos_runner wireshark_dissector PROPERTIES
                     ENVIRONMENT CRPC_BINARY_DIRECTORY=${binary_directory})
