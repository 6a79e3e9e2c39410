crpc_add_test(pool_test crpc::testing)
