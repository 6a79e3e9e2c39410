# Ledger: a replacement without its flag served until the first poll

**Found by** a model tester.

**How it showed.** A primary restarted without `--replicate-to` while its backup was paused. After 200 ms it confirmed all 496 calls of a load on a new ledger.

**Cause.** The absence of a flag meant "create a ledger". Such a process has the command line of a single server and no disk, and while its peer is silent it receives what a single server does. No rule that waits for a poll can tell the two apart.

**Fix.** `serve` on a fixed port needs a role, and only `--standalone` creates a ledger at the start. Without a role it exits before it binds its socket. `StandaloneGuard` is deleted, with its start delay, its count of handshakes, the status in a poll and the poll
without a name. That also ends the bugs of a [late replica of the first release](bug-ledger-late-old-replica.md) and of [held calls](bug-ledger-start-delay.md). The polls are again those of 5f3382d.

`CRPC_LEDGER_STANDALONE=1` equals the flag, for a command line that must also run the release. A replica does not start in that environment, so the variable cannot be left over for one that later loses its flag.

**Cost.** The released command line of a single server on a fixed port fails, with a message that names the flag. `--standalone` at a pair's address is obeyed, like `initialize`.

**Failed attempts.** The [guard](bug-ledger-replacement-without-flag.md) kept that command line working, and needed several further fixes without closing the case.

**Tests.** `Replication.ReplacementWithoutItsFlagDoesNotStart`, `ReplicaDoesNotStartInTheEnvironmentOfAStandaloneServer` and `ReplicaRefusesCallsWhileItsPeerIsStandalone`. The guard's tests are deleted with it.
