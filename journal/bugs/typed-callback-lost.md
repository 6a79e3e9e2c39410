# A typed call never finished if decoding its response threw

**Found by** a model tester. With 60 MiB of free address space and `std::string` responses of 16 MB, the sixth call executed, but its callback never ran.
A request that could not be encoded threw `std::bad_alloc` from the submission. The previous release has both bugs.

**Cause.** `Method::call` decodes inside the untyped callback, whose exceptions are only logged. `EncodedMessage` allocates before the session is called.

**Fix.** `TypedResult` reports `std::bad_alloc` from decoding as `response_too_large`, and any other exception as `invalid_message`, both `executed`.
`std::bad_alloc` from encoding a large request gives `resource_exhausted` and `not_executed` in all three forms of a call.

**Cost.** That response is lost, and such a refusal is missing from the statistics. `call_blocking` and `co_await` no longer pass on an exception from
`decode_message`. One more comparison per typed call, which was not measured.

**Tests.** `AllocationFailureTest.TypedCallReportsAResponseThatItCannotDecode` and `TypedCallRefusesARequestThatItCannotEncode`.
