if(TARGET crpc-ledger)
  crpc_add_test(operations_test ledger_commands crpc::etcd)
  target_compile_definitions(operations_test PRIVATE
    CRPC_TOOL_PATH="$<TARGET_FILE:crpc_tool>" LEDGER_EXECUTABLE="$<TARGET_FILE:crpc-ledger>")
  add_dependencies(operations_test crpc_tool crpc-ledger)
endif()
