add_library(bench_peer STATIC ledger_service.cc load_driver.cc peer_program.cc poller.cc socket.cc)
target_include_directories(bench_peer PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(bench_peer PUBLIC ledger_workload)

add_executable(bench-udp-echo udp_echo.cc)
target_include_directories(bench-udp-echo PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(bench-udp-echo PRIVATE bench_peer)

find_package(OpenSSL REQUIRED COMPONENTS SSL)
add_executable(bench-tcp-ledger tcp_ledger.cc tcp_stream.cc tls_session.cc)
target_link_libraries(bench-tcp-ledger PRIVATE bench_peer OpenSSL::SSL)

find_package(PkgConfig QUIET)
if(PkgConfig_FOUND)
  pkg_check_modules(GRPC QUIET IMPORTED_TARGET grpc++)
endif()
# gRPC's headers change their ABI under sanitizers, so they do not match a prebuilt library there.
if(GRPC_FOUND AND NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  add_executable(bench-grpc-ledger grpc_ledger.cc)
  target_link_libraries(bench-grpc-ledger PRIVATE bench_peer PkgConfig::GRPC)
else()
  message(STATUS "bench-grpc-ledger is not built: it needs libgrpc++-dev and a build without sanitizers")
endif()
