# A submission threw `std::bad_alloc`

**Found by** a model tester. With 60 MiB of free address space, 78 of 100 calls with a `ByteView` of 4 MB threw, and their callbacks never ran.

**Cause.** The [first fix](allocation-failure.md) guarded the copy on the endpoint's thread. A session of a `Client`, a retrying session and an awaitable each
copy the request earlier.

**Fix.** All three complete the call as `resource_exhausted` and `not_executed`.

**Cost.** The awaitable's constructor for a `ByteView` is no longer inline.

**Test.** `AllocationFailureTest.EveryKindOfSessionRefusesARequestThatItCannotCopy`.
