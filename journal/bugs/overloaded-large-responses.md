# Dozens of clients that overloaded a link with 4 MB responses lost goodput

**Found by** a model tester, on real processes. It was a regression.

**Symptom.** A few dozen clients overloaded 1 Gbit/s with 4 MB responses. Finished transfers filled 55 to 63% of the link, against 82 to 84% at 5dc1139, in three alternating runs. Only timeouts of about 200 ms showed the gap.

**Cause.** [Grants](../transfer-grants.md) replaced a state of the whole link by a limit per late connection, which lasts four timeouts. Each of these clients calls less often, so its limit had run out before its next call.
That call was admitted, and used the link until it was paused or timed out. No commit was bisected; the variants below confirm the cause.

**Fix.** A connection whose latest transfer did not finish is limited again if it calls while the overload lasts. The conditions are those that renew any limit, so refusals end as soon after an overload as before.

| Virtual time, seeds 1 to 4: share of the link | 80 clients, 150 ms | 48 clients, 200 ms | 64 clients, 200 ms, twice the capacity | [370 rare callers](limits-of-late-connections.md#it-ends-too-early) |
|---|---|---|---|---|
| Before | 49 to 64% | 74 to 77% | 67 to 72% | 54% |
| **Connections that were late** | **72 to 84%** | **77 to 87%** | **74 to 84%** | **67%** |
| Also those without an earlier transfer | 72 to 75% | 81 to 89% | 72 to 84% | 95% |
| All that lack a [spare rate](slow-readers.md#they-also-got-that-client-refused) | 82 to 91% | 86 to 92% | 86 to 89% | 97% |

The last two rows were not kept. They refuse a client that was never late, and may have its own link, because of the backlog of slow readers. One client must not starve another, and that ranks above goodput.

With real processes at three times the link's rate, successes of about 360 calls, in three alternating runs on a loaded host:

| | 5dc1139 | Before | After |
|---|---|---|---|
| 48 clients, 200 ms | 85 to 96 | 73 to 89 | 93 to 94 |
| 80 clients, 150 ms | 72 to 81 | 65 to 77 | 79 to 88 |

**Cost.** 2 bytes per connection.

**Test.** `SharedLinkOverload.DozensOfClientsWithOverloaded4MegabyteResponsesKeepTheLinkUseful`.

**Open.** Seed 2 keeps 72%, against that test's limit of 75%. The expected failure is `DozensOfClientsWith4MegabyteResponsesKeepTheLinkUsefulWithEverySeed`.
