crpc_add_test(overload_test crpc::testing)
