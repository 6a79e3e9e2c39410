crpc_add_test(known_issues_test crpc_consensus_simulation crpc_control_scenarios crpc_simulation replica_test_support)
# The fixtures of different suites cannot share a translation unit.
set_target_properties(known_issues_test PROPERTIES UNITY_BUILD OFF)
