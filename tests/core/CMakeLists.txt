crpc_add_test(core_test crpc::testing)
# event_loop_test.cc counts calls of operator new. Unlike a replacement, a wrapper links with sanitizers.
target_link_options(core_test PRIVATE LINKER:--wrap=_Znwm)
