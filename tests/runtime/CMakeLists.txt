crpc_add_test(runtime_test)
