# A failed write of the tool exited as if nothing had changed

**Found** by a model tester, from reading: `shard replace` exits with 1 after a timeout, and with 2 when it is repeated.

**Cause.** The tool could not tell a failed read from a failed write, which may still land.

**Fix.** A failed write throws `StoreWriteError`, for which `shard replace` and `cluster create` exit with 3.

**Not changed.** A repetition succeeds while the old replica is a member. After the move no record has the old address, so the command looks like one with a mistyped `--from`, and a success would tell the operator to stop a replica. It still exits with 2, and now says that an earlier replacement may have finished. Accepting it whenever `--to` is a replica was considered again, and is unsafe: a first run with `--from` and `--to` exchanged meets exactly the same records, and its operator would stop a member that nothing replaces.

**Tests.** `FailedWriteOfAReplacementHasAnUnknownOutcome` in `operations_test`.
