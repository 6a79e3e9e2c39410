# A burst of `submit_command` starves the clients

**Found by** a model tester on real processes, with the script `submit-burst-starves-clients`. Behind 200,000 commands of 55 us, none of 80 calls succeeded, and most ended as `unknown`.

**Cause.** Each entry took the replica's own commands first, and the sockets' batches only if room was left.

**Fix.** The two sources are first in turns. That alone was not enough: 6 of 80 calls were refused, because much of the burst entered the log before its first commit had shown its cost.
So only eight own commands are unapplied at first. Each finished one widens that window, up to an estimated 20 ms of work, and two always fit. All 80 calls now succeed.

**The first fix was incomplete.** It always allowed 64 commands. With `submitted-commands-starve-clients`, a model tester made those a backlog of 1.3 s, from commands of 20 ms, and 1 of 160 calls succeeded. Now all do.
The estimate also follows only the replica's own commands now, because the cheap calls of clients would lower it.

**Cost.** A burst needs one commit for each doubling of its window. With commits of over 20 ms, it no longer keeps the log thread busy.

**Not chosen.** Refusing commands at a short queue, which would fail programs that work today. Only their memory [has a limit](submitted-commands-have-no-limit.md).

**Tests.** `ClientsShareTheLogWithABurstOfTheReplicasOwnCommands` and `ClientsAreServedDuringABurstOfSlowSubmittedCommands`.
