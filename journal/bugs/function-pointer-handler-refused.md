# `register_method` refused some function pointers in a `std::function`

**Found by** a model tester, by reading. A server with several threads threw for a `std::function<void(ServerCall)>` that held a `noexcept` function or
one that takes `ServerCall&&`, although the user guide accepts a function pointer.

**Cause.** `may_hide_state` recognized only a pointer with exactly the holder's signature.

**Fix.** It checks whether the target's type is a pointer. Without RTTI, the signature must still be exact.

**Cost.** None on the data path.

**Test.** `HandlerStateTest.SeveralThreadsAcceptAFunctionPointerOfAnotherSignature`.
