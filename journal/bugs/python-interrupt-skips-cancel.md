# Python: Ctrl-C during a submission did not cancel the call

**Found by** a model tester. The release has the same code.

**Symptom.** SIGINT arrived while `call_blocking` submitted 16 MB. It raised `KeyboardInterrupt`, but 10 of 10 such calls ran on a server that started seconds later.

**Cause.** The submission preceded the `try` that cancels the call. Moving it inside is not enough: the interpreter runs the signal handler when the native function
returns, before its result is assigned.

**Fix.** `list.extend` over `itertools.starmap` submits the call and stores its handle without any bytecode in between, inside the `try`. The asyncio form does the same.
`start_call` is unchanged, because its call is documented to survive an interruption. The script now has 0 of 10.

**Cost.** Four small objects per call, not measured.

**Test.** `test_ctrl_c_during_the_submission_cancels_a_call`.
