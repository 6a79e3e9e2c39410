crpc_add_test(security_test crpc::testing)
