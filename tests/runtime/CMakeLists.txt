crpc_add_test(runtime_test)
# misuse_test.cc makes eventfd fail.
target_link_options(runtime_test PRIVATE LINKER:--wrap=eventfd)
