crpc_add_test(core_test crpc::testing)
# Tests count and fail calls of operator new. Unlike a replacement, a wrapper links with sanitizers.
target_sources(core_test PRIVATE allocation_hooks.cc)
target_link_options(core_test PRIVATE LINKER:--wrap=_Znwm,--wrap=_Znam,--wrap=_ZnwmRKSt9nothrow_t)
