# A timed call appeared to have a resolution callback

**Found by** the simulator, in 1 of 30,000 seeds (8806963 at bab94451), before its release.

**How it showed.** The client pulled the large response of a call that had ended as `unknown` and had no `on_resolution`. It then logged
"a callback threw: bad_function_call". The simulator noticed only because that response exceeded `max_response_memory_bytes`.

**Cause.** `CallExtras::on_resolution` was a `std::function`, and the option is a `Callback`. The assignment selects the template operator of `std::function`
instead of the conversion, so it wrapped the empty `Callback`. A call with `record_timing` has `CallExtras` without that option.

**Fix.** The member is a `Callback` too.

**Test.** `TimingTest.TimedCallWithoutResolutionCallbackDiscardsLateResponse`. The simulator now also fails a seed in which an endpoint logs an exception from a callback.
