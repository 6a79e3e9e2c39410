crpc_add_test(sharded_test replica_test_support)
target_sources(sharded_test PRIVATE ../../core/allocation_hooks.cc)
target_link_options(sharded_test PRIVATE LINKER:--wrap=_Znwm,--wrap=_Znam,--wrap=_ZnwmRKSt9nothrow_t)
