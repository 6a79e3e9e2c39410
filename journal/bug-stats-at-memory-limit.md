# `crpc stats` is refused at the server's memory limit

**Found by** a model tester. Open, and also in the release.

**Symptom.** While deferred calls fill `max_server_memory_bytes`, `crpc stats` and `stats --connections` get `server_overloaded`. The message names the limit,
but the operator cannot see which method or connection holds the memory. `Server::get_statistics` in the process still works.

**Cause.** The built-in methods are ordinary calls with large responses, which the server retains within the same limit.

**Not fixed.** Exempting them breaks the bound on memory. They need a reserve of their own inside the limit, in admission and where a large response is stored.
That lowers the memory of every other call, and was not attempted.

**Test.** The expected failure `StatsAnswersAtTheMemoryLimit`.
