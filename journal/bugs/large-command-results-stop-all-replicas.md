# A burst of large results exhausted the memory of all replicas

**Found by** a model tester, with the script `large-command-results-stop-all-replicas`.

**Symptom.** 512 small commands with results of 12 MiB stopped all three replicas with `std::bad_alloc`, and again at each replay.

**Cause.** Apply checked the limit of records once per run, before any result existed, and never for a connection below 64 KiB.

**Fix.** Entry version 2 checks before each command: 192 MiB for connections over 64 KiB, and 256 MiB for all. A run without a connection may produce 192 MiB.
`allocate_result` throws from 1 GiB on before it allocates. A backup no longer keeps the results of a whole entry, and a connection's buffer shrinks with its
records.

Changing the rule within version 1 would make releases diverge. A primary writes version 2 once both other members have reported it, and the version never
decreases; a snapshot carries it. Admission cannot do this job, because it knows no result's size.

**Cost.** The script now peaks at 264 MiB. Apply alone, in a loop on a loaded host, took 11.9 to 12.9 ns per command in runs of 16, against 10.3 to 11.7 ns, in
three alternating runs. Version 0.2.0 cannot rejoin an upgraded shard. Crashed clients that hold 256 MiB make the shard refuse all commands until their records
expire; dropping those instead would break the promise of a true outcome. [A later fix](exited-old-clients-block-all-commands.md) keeps room for small commands.

**Tests.** `RecordsExceedTheirLimitByAtMostOneCommand`, `TheResultsOfARunWithoutAConnectionAreBounded`, `ABurstOfLargeResultsStaysWithinTheLimitAndFinishes`.
