# `crpc stats` is refused at the server's memory limit

**Found by** a model tester. It is also in the release.

**Symptom.** While deferred calls fill `max_server_memory_bytes`, `crpc stats` and `stats --connections` get `server_overloaded`. The message names the limit,
but the operator cannot see which method or connection holds the memory. `Server::get_statistics` in the process still works.

**Cause.** The built-in methods are ordinary calls with large responses, which the server retains within the same limit.

**Fix.** The last 1/32 of the limit, up to 1 MiB, is for the two inspection methods, in admission and where the response is stored. The bound on memory is unchanged.
They also skip the check of the transfer backlog.

**Cost.** Small calls lose that part: 1 of 512 MiB by default. Large messages lose nothing.

**Limit.** An output larger than the reserve still fails at a full server. `stats --connections` defers its call, so `max_deferred_calls` can refuse it.

**Test.** `ToolTest.StatsAnswersAtTheMemoryLimit`.

## One client's inspection calls took the reserve for small calls

**Found by** a model tester, in the fix above.

**Symptom.** A client sent 200 `kConnectionsMethod` calls and paused. Their responses filled the limit of 16 MiB, and all small calls of another client were refused.

**Cause.** Inspection responses were exempt from the connection's share and from the reserve for small calls.

**Fix.** They are exempt only while their connection holds at most an eighth of the inspection reserve. Beyond that they are ordinary large messages.

**Cost.** At a full server, a connection that holds more gets no statistics. `crpc stats` uses a connection of its own.

**Limit.** By reading, each of many paused connections can still keep that eighth and one response in the reserve for small calls.

**Test.** `ResponseAdmissionTest.InspectionResponsesOfAPausedClientLeaveRoomForSmallCalls`.
