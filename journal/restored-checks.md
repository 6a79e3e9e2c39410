# Checks that had become weaker than in version 0.1.0

Model reviewers had marked about twenty changed tests as weaker. Each was run again in its old form, or compared with
the design. All verdicts are model-labelled.

## Three hid a regression

| Check | What it found | Now |
|---|---|---|
| A client regains its entry at a full server | It was refused for up to 34 s | [Fixed](bugs/abandoned-connection-holds-entry.md) |
| A reclaim of queue space spares calls that returned from a lost connection | It evicted them first if they had the latest deadlines | They go last. The simulator checks that order |
| The payments audit log has every transfer across crashes | 1 of 400 was missing | [Fixed](bugs/audit-log-lacks-resolved-call.md) |

## Restored without a change to the library

- Sessions behind a blocked parallel connection get their slots back, also after a key change.
- Stalls below `failure_timeout` fail no call with default options.
- With a declared `max_response_bytes`, a server refuses at the same response as before.
- The payments example crashes a process at every step on all five seeds, and its metrics are checked.
- The shard scenarios audit slots and credits, and one runs with GSO and GRO.
- They also audit the traffic between replicas, as they did that of a primary and its backup. Those sessions stay far below their
  slots and credits, so it mostly checks frames, windows and watermarks. With a limit of 4 slots, it reports 14,197 violations.

## Pinned seeds

Eight regression tests pinned simulator seeds, and a seed no longer reaches its states once the protocol draws other random
numbers. Searching again would not last, and some took a million seeds. The five that guard the library now have a
directed test and a seeded bug. Two guard the simulator against false alarms, and one a deleted mechanism.

Three first versions of the directed tests passed with their bug, so none counts without its mutation. The limit of the ack
gap is tested only in the controller: no synthetic loss made a gap exceed 1 s.

## Not restored

| Old assertion | What replaced it |
|---|---|
| The first call waits for a slow lookup | [Names are required](required-names.md), and DNS is a hint |
| A connection without an ack ends after 2 s | One `failure_timeout`: the call fails as `unavailable` within 0.7 s, or waits if it asks to |
| Calls wait through a pause of 400 ms | The same |
| Credits on a blocked connection end it | The next transfer succeeds in the same time with its own credit, and the blocked calls keep their responses |
| An undeclared response is refused before the limit | [A response is never discarded](memory-rule.md), so nothing has to guess its size |
| A default session has 32 slots in the simulator | [Up to 1,024](idiomatic-calls.md), the bound that was always promised |
