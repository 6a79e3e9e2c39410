crpc_generate_stubs(payments_stubs PROTOS payments.proto)

add_library(payments_services STATIC gateway.cc journal.cc receipt_file.cc replicator.cc shard.cc shard_role.cc
                                     shard_standby.cc)
target_include_directories(payments_services INTERFACE ..)
target_link_libraries(payments_services PUBLIC payments_stubs PRIVATE Boost::headers)

add_executable(crpc-example-payments main.cc)
target_link_libraries(crpc-example-payments PRIVATE payments_services CLI11::CLI11)
