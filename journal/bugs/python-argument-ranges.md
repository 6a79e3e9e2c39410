# Python misreported two kinds of value out of range

Found by a model tester.

**Symptom.** A negative option raised `ValueError`, where the documentation names `crpc.Error`. A `deadline` in milliseconds or
nanoseconds of the wall clock was taken as no deadline, so the call could wait for ever.

**Cause.** An option that did not fit its C++ type failed in the conversion, before the library's check. A deadline beyond 292 years
saturated to the value that stands for `math.inf`, which the check for the wall clock exempts.

**Fix.** The conversion of an option raises `crpc.Error`. A deadline beyond 10 years raises `ValueError`, unless it is at least 2^62,
which no clock gives: `math.inf` and `sys.maxsize` still mean none.

**Tests.** `test_option_beyond_its_integer_type_raises_error` and `test_invalid_call_arguments_are_named_and_submit_nothing` in
`tests/bindings/python/calls_test.py`.
