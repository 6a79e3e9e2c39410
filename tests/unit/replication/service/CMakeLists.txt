crpc_add_test(replica_test replica_test_support ISAL::ISAL)
