# Python: with an interceptor, Ctrl-C during the submission did not cancel the call

**Found by** a model tester (`python-interceptor-interrupt-leaves-call`). About half of 300 interrupted calls ran once their server had
started. An interrupt could also make a destructor print a `RecursionError`.

**Cause.** `call_blocking` stores the result of `start_call` before any signal handler can run, but only if that function is native. With
an interceptor it is Python code, which lost the handle.

**Fix.** That code stores the handle in the same way and cancels the call on any exception, with or without an observer. `_ObservedResult`
has class-level defaults. It costs one list for each intercepted call.

**Test.** `test_ctrl_c_during_the_submission_cancels_a_call`, now also with both kinds of interceptor.
