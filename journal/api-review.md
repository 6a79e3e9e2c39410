# Review of the API, the runtime and the bindings

A model that had written none of the code read it after the fixes for corrupted messages, wrong shards, silent misuse and missed
deadlines. All findings are model-labelled. It read `include/`, `src/api`, `src/endpoint`, `src/runtime`, `bindings/`, `examples/`,
the ledger's replication, and the client's naming and routing. The server's thread pool, the implementation of streams and
that of redirects were not part of it. Suspicions were tried as programs on the public API.

## Found and fixed

Each but the last has a test that fails without the fix.

| Defect | Fix |
|---|---|
| The new `std::string service_name` made GCC 12 free invalid memory in `co_await client.open_session(address).call(...)`, even with default options. Clang rejected `constexpr SessionOptions`. | `ServiceName` is trivially copyable, and a test asserts that for each options struct of this kind. A `std::string_view` would dangle after `options.service_name = prefix + index`. The crash was shown by a separate program under AddressSanitizer. |
| Awaitable calls that were collected for `when_all` sent freed memory, or the last content of a reused buffer. The user guide stated the rule, but it is the defect that had just been fixed in Python. | The awaitable copies a view. A typed call already owned its request and pays nothing. Untyped awaited calls ran at 6.5 to 6.8M/s after and 4.8 to 7.2M/s before, on a busy machine, so the cost of the allocation is not resolved. |
| A `mutable` interceptor inside a `std::function` still had one state per thread. | A `std::function` is shared and locked like a `mutable` lambda. |
| A key of zeros was rejected in a key file and in `parse_hex` too, while `save_file` wrote an uninitialized key. | Text that states a key keeps loading. Only an uninitialized key is rejected, by `save_file` too. |
| After a stale DNS record had led to another service, the next call failed at once, however long ago the record had been corrected. | A mismatch after an idle period starts a new lookup and grace period. |
| A transfer with a field from a newer frontend was written to the payments journal in a form that did not parse, so the shard never restarted. | The example's author hides unknown fields. |
| One retrying session fell from 600k to 270k to 320k calls/s when offered 2M. | The runtime's author removed a contended lock, which helps but does not close the gap; see below. |

## Checks that found nothing

| Check | Result |
|---|---|
| 22 unusual message layouts, such as `long double` beside `bool`, reused tail padding and bit-fields, with GCC and Clang | Unchanged values, or a compile error |
| Exchanged addresses with correct and stale records: 30 simulated seeds, and real sockets with the system's resolver | No call on the wrong shard; the released version ran 6 of 20 there |
| 900,000 C calls from three threads, with cancellation, 5% loss, closing and the destruction of the client | Each completed once |
| Released and new processes in both directions: messages up to 4 MB, up to 5% loss, 1 to 4 threads, a drain and a kill | Every handler ran at most once, and every definite outcome matched the server's log |
| A ledger pair of one released and one new replica, in both roles | Correct responses |
| The released examples, documentation samples, C example binary and Python tests | They work after the one upgrade step for `TypedResult::response` |

Wrong guess: that Clang's pattern of ones would lose bytes of a `long double` beside a `bool`.

## Left

- One overloaded retrying session keeps its deadlines, but not 80% of its peak goodput: 660k to 900k calls/s when offered 900k, and
  350k to 550k when offered 2M, in the two better of three runs. The third had 134k and 112k. The machine was busy.
- GCC 12 does not warn about a discarded `co_await` result, and no compiler does for that of `when_all`, or of `sync_wait` with a `CallResult`.
- A handler inside a `std::function` still has one state per thread. A lock would serialize every such handler.
- A session that has learned a service name refuses a server that is rolled back to the released version, which states none.
- The payments example's service names do not include the number of shards, so a gateway with too short a list is not detected.
