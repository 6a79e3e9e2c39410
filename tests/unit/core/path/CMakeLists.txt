crpc_add_test(path_test crpc::testing)
