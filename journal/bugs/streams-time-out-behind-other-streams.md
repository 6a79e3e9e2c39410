# Streams timed out behind the windows of other streams

**Found by** a model tester. 5f3382d has it too.

**Symptom.** 32 backlogged streams of 4 MB messages shared 1 Gbit/s. 8 to 16 of them broke with `timeout`, while the link carried 114 MB/s. With a window of one message, none did.

**Cause.** A writer submits its whole window, and a connection sends transfers by age. Each stream waits for the windows of all others, and its watchdog counts that wait as a stall.

**Considered, not built.**

- Ranking a stream's oldest chunk first. A chunk gets its role when it is submitted, so the second one of a window would never gain it.
- Counting no stall while the oldest chunk is untransmitted. A retrying session does not reveal that, and a starved stream would never end.
- Slow start alone. A queue in order of age keeps each stream's chunks together, so the gaps return once the windows have grown.

**Fix.** A stream starts a chunk only while its outstanding bytes are below 1 MiB plus half of those answered in one interval of its watchdog, a quarter of the timeout.
In virtual time, 64 streams of 4 MB messages now share 1 Gbit/s without a timeout. Counting all answered bytes, not half, let each stream send two messages at once, and 14 of the 64 broke.

**Test.** `SharedLinkTest.*`.
