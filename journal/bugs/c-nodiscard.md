# Six C functions let the caller discard their error

Found by a model tester.

**Symptom.** No compiler warned about an unchecked `crpc_session_options_set_service_name` or
`crpc_mutable_server_name_set_addresses`, so a session could lack its service name, or stay with the old primary.

**Cause and fix.** Six declarations lacked `CRPC_NODISCARD`, and now have it.

**Test.** `test_every_c_function_that_returns_an_error_is_nodiscard` in `tests/docs/docs_test.py`.
