crpc_generate_stubs(payments_stubs PROTOS payments.proto journal.proto)

add_library(payments_services STATIC gateway.cc import.cc journal.cc shard.cc)
target_include_directories(payments_services INTERFACE ..)
target_link_libraries(payments_services PUBLIC payments_stubs crpc::replication PRIVATE Boost::headers fmt::fmt)

add_executable(crpc-example-payments main.cc)
target_link_libraries(crpc-example-payments PRIVATE payments_services crpc::etcd CLI11::CLI11)
