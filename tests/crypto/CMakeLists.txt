crpc_add_test(crypto_test OpenSSL::Crypto $<TARGET_NAME_IF_EXISTS:IPSecMB::IPSecMB>)
target_compile_definitions(crypto_test PRIVATE $<TARGET_PROPERTY:crpc,COMPILE_DEFINITIONS>)

find_package(benchmark QUIET)
if(benchmark_FOUND)
  add_executable(crypto_benchmark crypto_benchmark.cc)
  target_include_directories(crypto_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(crypto_benchmark PRIVATE crpc::crpc benchmark::benchmark_main)
endif()
