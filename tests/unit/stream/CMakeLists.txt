crpc_add_test(stream_test crpc::testing)
