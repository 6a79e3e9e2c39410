crpc_add_test(scale_test crpc::testing)
