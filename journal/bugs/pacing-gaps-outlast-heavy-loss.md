# Transfers to a server with many clients kept failing after heavy loss

**Found by** a model tester. Eight clients with requests of 100 KB lost 90% of their datagrams for 4 s. Beside 400 sparse connections, calls failed for up to 3.6 s after that.

**Cause.** The gap after an ack could grow to 1 ms per client of the server, whether or not those used the link. A round lasts one gap, and the recovery takes many rounds.

**Fix.** Beyond 12 clients, a transfer counts at most twice the measured number of cwnd-limited flows. In the tester's script, no call fails from 100 ms after the loss.
The same holds in virtual time, with seed 1, for 1 to 200 lossy clients, and for eight on paths of up to 10 ms. The gaps of small calls are unchanged.

**Cost.** In nine incasts of 4 KB requests on links of 10 to 50 Mbit/s, the goodput stayed within one point, and the drops rose by at most 22%.

**Failed attempts.** Counting only the flows, less the loss rate and without the margin, cut 100 senders at 10 Mbit/s from 69 to 54% of the link, and tripled their drops.
A limit of one round trip per client helped on a path of 50 us, but not on one of 2 ms.

**Test.** `HeavyLoss.TransfersBesideManySparseClientsRecoverAtOnce`.

**Open.** That test fails with 3 of the seeds 1 to 120 (6, 39 and 119), where 1 to 7 calls fail. Before the fix, about 300 did. Removing the margin does not change those seeds.
The expected failure is `KnownIssue.NoTransferFailsShortlyAfterHeavyLoss`.

**Cause of those seeds,** found by a model reviewer in traces. It is not the pacing: one client's probes are 0.3 to 1.5 s apart, so it gets no ack for that long after the loss.
`AnswerDelay` has taken time that was lost on the path for a queue in the server, and `compute_min_backoff` does not bound that backoff by the calls' timeouts.

| Seeds | The false delay |
|---|---|
| 119, and with the same symptom 6 | The route search changes the source port, and the server's answer goes to the old one. Its later path challenge acks the same packet without `kDelayFlag`, so the packet's age of 539 ms counts. The new port also needs two probes, because one is smaller than a challenge. |
| 39 | A new connection counts the time from its first HELLO to the WELCOME, lost HELLOs included. Without that sample the seed passes. |

| Proposed change, in a scratch copy | Failing seeds of 1 to 240 | Other tests |
|---|---|---|
| None | 6, 39, 119, 129 | |
| Record no answer delay for an ack without `kDelayFlag` that follows a gap in the server's packet numbers | 39 | `control_test`, `core_test` and `simulation_test` pass, but for the expected failure |
| That, and bound `queue_backoff` by `get_max_probe_interval` | None | `control_test` passes, but for the expected failure |

The first change is applied, with the test `HeavyLoss.AckAfterALostReplyIsNoQueueInTheServer`. With the other fixes since, 4 of the seeds 1 to 1,200 still fail: 351, 379, 634 and 1084. Those were not traced.
The second is not, because it lets clients probe a server with a long queue every quarter of their timeout, which can keep that server overloaded.
