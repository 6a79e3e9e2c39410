crpc_add_test(testing_test crpc::testing)
target_sources(testing_test PRIVATE ${PROJECT_SOURCE_DIR}/examples/testing_example.cc)
