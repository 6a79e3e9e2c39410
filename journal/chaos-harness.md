# One harness for all promises

`tests/audit` and `tests/chaos` each had a runner, process handling, a fault list and a checker. The audit used the public APIs,
but needed namespaces, `nft` and `conntrack`, so CI never ran it, and it allowed 250 ms of lateness because it measured no delays.
Neither covered service names, redirects, streams, aborted handlers, pooled threads or an earlier release. A model that wrote none
of the library merged and extended them. All verdicts are model-labelled.

## Options

Only the chosen options were built.

| Problem | Rejected | Chosen |
|---|---|---|
| Partitions, MTUs and NAT without privileges | The audit's router in user namespaces, which many CI hosts forbid | Three more commands of the relay. It sends no ICMP and uses no conntrack; `tests/network` has those. |
| One record format | `crpc-ledger`'s files have no methods or streams, and lose rows at SIGKILL. The shared file cannot span machines. | Both formats, in one checker that shares the delay record and the findings |
| The ledger in the API cluster | It repeated the balance check with a weaker model. | Removed; its `termination` scenario moved to the ledger cluster |
| Streams | A record and checks of their own | A message is a call without a deadline, so the checks of executions apply unchanged |
| Recovery | A fixed 5 s without faults, checked afterwards | The harness waits until each workload succeeds, after every twelve faults. This usually takes 0.1 to 0.5 s, so a run checks more states. |
| Mixed versions | Building the API programs against the old headers needs conditional code. | The old `crpc-ledger`, behind the auditing relays |

The goal of less code was **missed**: 5,132 lines before, and about 5,680 after. The shared parts saved less than the new workloads,
faults and 90 lines of altered records added. The relay's auditor and the checks for separate machines, 2,300 lines, had no duplicate.

## Promises

[The earlier list](promise-audit.md#verdicts) still applies. "Elsewhere" means that only the existing tests and simulations check it.

| Promise | Source | Scenarios | Verdict |
|---|---|---|---|
| A handler runs at most once, and never in a later incarnation | guarantees | All | Held |
| One completion, with its own intact response, by the deadline | guarantees | All | Held |
| `executed`, `not_executed` and resolutions are true, and each status has its documented execution | guarantees, operations | All | Held |
| Slots, also the growing default; credits | guarantees | API; ledger | Held |
| Overload is queued or refused, and each unknown outcome resolves | guarantees | `overload`, `overload-drain` | Held |
| An overloaded `Client` keeps its deadlines, with plain and retrying sessions | user guide | `overload`, `overload-faults` | Held |
| A retrying session runs a handler at most once, and ends within `resolution_timeout` of the deadline | call layer | API | Held |
| A handler that throws or drops its call gives `handler_aborted` and `unknown` | user guide | API | Held |
| No call runs on another service, also after an exchange of addresses or a redirect | operations, failover | `routing`, `api` | Held |
| A redirected call did not run, and a retrying session reaches the new primary | failover | `routing`, `api` | Held |
| Sessions follow `set_addresses`, and return to the preferred address; a pinned one never moves | failover | API | Held; the stated 1 s was checked as 5 s |
| A stream applies messages in order, once and without gaps; its three ranges are true; a newer stream ends the older | streams | API | Held |
| A hung thread is logged, fails the ping, and its clients continue; a paused process has no stuck thread | threads | `hang`, `rotation-faults` | Held, except for those large messages that starve without a hang too |
| Blocked handlers, changing MTUs, NAT rebinding and key rotation fail no call | threads, operations, security | `network`, `rotation` | Held |
| A drained restart leaves no unknown outcome, of a call or a stream message | operations | `drain` | Held |
| No confirmed replicated update is lost or repeated, with SIGTERM in any order | ledger | ledger | Held |
| This version and f66760e interoperate, and an upgrade or rollback of one process at a time has no unknown outcome | changelog | `mixed`, `upgrade` | Held |
| Every workload succeeds again after the faults | guarantees | API | **Missed by large messages on a loaded host**; see below |
| Memory and deferred calls stay within their limits, and return | configuration | `api`, `overload` | Held |
| 1% loss keeps 80% of the throughput | guarantees | `bench/run loss/switched` | Held at 1853e22, before the change of control: 87% to 99% in the worst of three runs of five workloads |
| Host names, ECMP, ICMP, forgery, fork, the C API, metrics, the times in the failover table, other speed figures | | Elsewhere | Not checked here |

## Records

On loopback of a shared 32-vCPU virtual machine. At a load average of 50 to 110 the delay monitor excuses much, so those runs say little
about small lateness.

| Commit | Run | Calls | Faults | Result |
|---|---|---|---|---|
| a06a18f | The old audit, `faults`, `network` and `overload-faults` | 61M | | No violation |
| a06a18f | The old audit, `faults` and `drain`, with the servers of f66760e, and then with its C++ clients | 66M | | No violation |
| 1853e22 | `--seed 4 --seconds 30 --jobs 5`, all scenarios and two more runs of `hang` | 278M | 1,027 | Passed; at most 6.6 ms late beyond measured delays; recovery within 1.4 s, or 2.8 s beside a hung thread |
| e412df9 | `ledger api --short` on two cores as `nobody`: release, ASan and TSan | 4.5M | 264 | Passed in 15 to 47 s each |
| 5337d9a | `--seed 5 --seconds 35 --jobs 4`, all scenarios | 253M | 1,108 | No violation; `drain` failed through a bug of the relay |
| 29cdc01 | The same, at a load average of up to 165 | 188M | 841 | No violation; **`long-timeouts` and `hang` did not recover within 5 s** |
| 762b758 | The same with `--seconds 10`, at a load average of 90 | 59M | 412 | No violation; **`hang` and `overload-drain` did not recover within 5 s** |

A scenario that does not recover ends before its record is checked, and its calls are not counted.

## Failures

### Large messages starve on a loaded host

In all four runs that did not recover, only the workloads with messages of up to 4 MB had no success; the small calls continued. This began
with the separate flows for transfers (7a7bf78). Without any fault, the longest wait for a success of every workload was 0.5 s before that change,
1.5 s after it, and 3.2 s after c4883b5, at different loads. In two alternating pairs of runs it was 50 to 118 ms before and 180 to 501 ms after;
the later build also had one more workload of small calls.

The likely cause, by reading: a transfer shrinks its window whenever the hosts' delay exceeds 200 us, whatever causes that delay, and its
minimum is scaled by its share of the link, down to two datagrams per round trip. It was **open at 762b758**. The limit of 5 s was not changed.

At fe3775c, which [enlarges those windows](thread-pool.md#at-mtu-1500), 13 of the 15 scenarios passed at a load average of 70: 152M calls under 897 faults, without the Python
client. `overload-drain` missed the limit, and passed on an idle machine. **`hang` missed it on the idle machine too** (`--seed 5`), and again at 8f77ca1.
Beside that run, a build with a host delay target of 3 ms for transfers, and a minimum window that always counts the clients, passed once. That minimum fails
`TransfersDoNotFillTheSocketOfASaturatedThread`, so it is no fix.

### Errors of the harness

In the first four, the new harness expected more than the manual promises. The record showed the cause.

| Scenario | Cause | Change |
|---|---|---|
| `drain` | A stream whose session moved to the standby ended with `session_reset`, and its remaining messages were `not_executed`. | Broken streams are counted apart from calls. Unknown messages stay forbidden. |
| `hang` | The thread hung inside a stream's handler, for which the next stream of that name waits. | In this scenario only call handlers hang. `api` still hangs both. |
| `hang` | Handlers posted their answers to the hung thread. Tasks never move, so those calls filled a session's two slots. | This scenario uses no tasks. |
| `hang` | All five Python workers waited for resolutions from the hung thread, and issued no further call. | Awaited resolutions run in the background. |
| `drain` | Two nested calls ended `unknown`. When any process exited, the relay stopped sending to all clients of the link until they sent again, so an idle one missed the drain's notices. | It disconnects only unbound ports. A directed run gave `unknown` in 8 of 8 restarts before, and in none after. |

The third is a limit worth knowing: a service that gives its accounts to threads blocks whole sessions while one thread hangs, until
`give_up_timeout`.

## The checks can fail

`checker_test.py` produces each violation from an altered record. Some checks run inside the processes, so bugs were also seeded into
a copy of the library, for one round of faults each.

| Seeded bug | Reported as |
|---|---|
| No duplicate check | No recovery |
| A refusal is not remembered | `not_executed_but_ran` (460), `ran_twice` (7) |
| The earliest deadline is not tracked | `missed_deadline` (934) |
| A call gets its neighbour's response | `wrong_bytes` |
| No slot limit | `slots_exceeded` |
| Neither side compares service names | `ran_on_other_service` |
| A new stream does not end its predecessor | `stream_out_of_order` |
| A stream confirms a buffered message | `executed_but_never_ran` |
| No return to the preferred address | No recovery |
| A stuck server answers the ping | The run fails |
| The client forgets a service name that it has learned | **Not detected**: every session here states its name. `crpc-simulate --routing` covers it. |

The limits on memory and deferred calls, and the idle checks, were taken over from the audit, and were not seeded again.

## Check of ee69695 to 8367394

Another model listed the promises again and compared them with the harness. It had written none of the library, but it wrote the
four fixes below, so their checks are not independent. All verdicts are model-labelled.

### What the harness lacked

Every call of the API cluster asked for a resolution, so none had the discard flag. No callback issued or cancelled a call, and nothing waited
for capacity. The scenarios `backlog` and `expiry` now do, with C++ clients; the Python package always asks for a resolution. Each check was
tried with a bug seeded into a copy of the library.

| Promise or mechanism | Seeded bug | Reported as |
|---|---|---|
| A server keeps a response for its resolution | It discards every expired response | `response_discarded` (87) |
| Only a call that did not run fails before its deadline | Responses expire after an eighth of their time | `timed_out_early` (345) |
| A paused client holds no expired message | No response expires | `expiry` times out |
| `notify_on_capacity` calls back | It never does | No recovery |
| Callbacks that follow the refill of the slots get their own bytes | Each gets the first response | `wrong_bytes`, also in `api` |
| Slabs hold a backlog | Blocks overlap | The client crashes |

Still checked only elsewhere: the last row of the [promises](#promises), 1% loss, `give_up_timeout` for a handler that never answers,
interceptors, `allowed_identities`, and the return of memory to the system.

67dcc37 made the checker count a delay within a pause once. It is at least as strict: the union of the pauses is at most their sum, and
each other interval counts for no more than before. `DeadlineTest` has a record that only the new version rejects.

### Records

All runs had the Python client and the binaries of f66760e, on a shared machine at a load average of 20 to 100. Unless a row says otherwise, the command was:

    TMPDIR=/dev/shm tests/chaos/run --jobs 3 --seconds 25 --seed SEED --old-binary-directory OLD

Three clusters on 8 vCPUs get a third of the cores that they can use. **No record had a violation, except for the last row's false alarm.** Every other failure was a missed recovery limit
of a workload with messages of over 66 KiB, and such a run is neither checked nor counted. About 35% of the calls ended as `queue_full`.

| Commit | vCPUs | Seed | Scenarios | Calls | Faults | Result |
|---|---|---|---|---|---|---|
| ee69695 | 8 | 5 | All 15 | 31M | 372 | **7 failed**, two of them before the first fault |
| 43a7f6f, which paces transfers | 8 | 5 | All 17 | 97M | 744 | **`hang`, `long-timeouts` and `overload-drain` failed** |
| A draft of 490df72 | 8 | 5 | 8 | 50M | 337 | **`hang` and `overload-drain` failed** |
| 490df72 | 8 | 5 | Those three | 25M | 85 | **`hang` failed** |
| decc00b | 8 | 5 | Three of `hang`, 40 s | 22M | 64 | Passed |
| ba30950 | 16 | 5 | All 17 | 192M | 897 | Passed; recovery within 4.6 s |
| ba30950 | 16 | 8344 | All 17 | 214M | 936 | Passed; 2.4 s |
| 62c8fc0 | 16 | 5 | All 17 | 228M | 915 | Passed; 4.2 s |
| 62c8fc0 | 16 | 1928 | 9 | 102M | 583 | Passed; 1.6 s |
| 8367394 | 12 | 13202 | `ledger api backlog hang --jobs 2 --seconds 20` | 9.5M | 121 | **`api` failed**; see below |
| a191d1b, which only splits a function | 12 | 13202 | The same | 33M | 213 | **`ledger` failed** through the relay; see below |

In the four runs on 16 vCPUs, 34M calls reached their deadlines, and finished at most 25 ms late beyond the measured delays.

| Commit | `crpc-simulate`, with assertions | Result |
|---|---|---|
| decc00b | 150,000 seeds from 82000001; 5,000 with `--routing` | Seed 82106814 failed through the simulator |
| ba30950 | From 83000001; 10,000 with `--routing` | **Seed 83082746 crashed** |
| 62c8fc0 | The same; 100,000 from 84000001; 10,000 with `--routing` | **Seed 83188931 crashed** |
| 8367394 | 120,000 from 85000001; 5,000 with `--routing` | Seed 85100261 failed through the checker |

`tests/mutation/run` caught all 25 seeded bugs at decc00b, ba30950 and 62c8fc0.

### Defects

Each has a test that failed before its fix.

| Defect | Evidence | Fix |
|---|---|---|
| Short transfers had strict precedence, so a stream with a full window left a 4 MB call an eighth of the batches. | The connections moved 22 to 26 MB/s, and those calls about 2 MB/s. | 490df72: beyond a lead of 264 KiB the two kinds take turns. In the test, short transfers move 1.3 bytes per byte of the long one instead of 3.9. |
| The transfers of a socket that a handler blocked never left the server's backlog. | For the whole hang, the other sockets refused nearly every long transfer as `server_overloaded`. | e5c9523: a demand expires in the backlog itself. |
| A client that gave up on a hung handler handled that poll's later acks, for calls that had ended. | A null pointer, if a transfer was in flight | 8367394: it gives up when it transmits. |
| Its CLOSE overwrote the open reply of the same endpoint's server. | A gateway crashed. | The same |

The first guess for the starvation was again the window, which a trace refuted. The first draft of its fix did not count a short
response that arrives with its request's allowance, and so left the long transfer a third. The first fix of the null pointer (62c8fc0) destroyed
the closed connection at once. That treated the symptom: the receive path must end no connection, as the second crash showed.
Each crash appeared once in several hundred thousand seeds, and in no run of real processes.

### Changed checks

| Check | Error | Change |
|---|---|---|
| `hang` | While it waited for a success, the client itself cancelled 58% of a workload's 4 MB calls, after about 100 ms each, and 28% had timeouts that expired. About 5% succeeded, so chance decided a wait of 5 s, also for the shard without a hung thread. | decc00b: the C++ clients cancel no call and replace no session during that wait. The limit, the timeouts and the load are unchanged. Its first run found the second defect. |
| Replayed datagrams in the simulation | A poll that consumes processor time sends in the simulation's future, and a copy could overtake it. A request arrived 92 us before its submission. | ba30950: a copy waits for the original's departure. |
| An expired response in the simulation | The check compared the deadline with the start of the server's poll, although the deadline could pass within it. | It uses the departure time of the failure. Seed 85100261 and seeds 1 to 5,000 then passed. |

A second model [accepted](control-review.md) the first change. The other two are unreviewed.

### Open

The failure of `api` at 8367394 is **not explained**. The pass at a191d1b, on a quieter host, fixes nothing. The `Endpoint` client, which has 3 MiB of response memory, had a call of up to 4 MB to each
shard. Both ran, and neither finished within the remaining 4.7 s and 3.2 s, while its other transfers fell to between a third and a tenth of their usual rates.
One path had an MTU of 576, and the host was loaded. The client with default limits finished five such calls on that path meanwhile. The
likely cause, by reading, is that the responses wait for that memory one after another. A stall in that queue was [found later](bugs/yielded-response-holds-credits.md).

At a191d1b the relay reported one `response_changed`. The second CRC is that of the FAILURE `timeout` and `executed` for an expired response of
1,000,000 bytes, which the protocol allows for a call with the discard flag, as the ledger's bulk calls are. The relay did not know that
exception, so `ledger` failed once in eight runs. It now accepts that one replacement, only with the flag and
after the call's deadline. The record does not show whether that deadline had passed.
