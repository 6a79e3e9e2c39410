# A burst of `submit_command` starves the clients

**Found by** a model tester on real processes, with the script `submit-burst-starves-clients`. Behind 200,000 commands of 55 us, none of 80 calls succeeded, and most ended as `unknown`.

**Cause.** Each entry took the replica's own commands first, and the sockets' batches only if room was left.

**Fix.** The two sources are first in turns. That alone was not enough: 6 of 80 calls were refused, because much of the burst entered the log before its first commit had shown its cost.
So only 64 own commands are unapplied at first. Each finished one widens that window, up to an estimated 20 ms of work. All 80 calls now succeed.

**Cost.** A burst needs one commit for each doubling of its window. With commits of over 20 ms, it no longer keeps the log thread busy.

**Not chosen.** Refusing commands at a short queue, which would fail programs that work today. Only their memory [has a limit](submitted-commands-have-no-limit.md).

**Test.** `ClientsShareTheLogWithABurstOfTheReplicasOwnCommands`.
