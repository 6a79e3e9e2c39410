# A sharded session repeated an application's `server_draining` refusal

**Found by** a model tester, with the script `sharded-session-hides-application-refusal`.

**Symptom.** Prepare refused one call with `server_draining`. The call ended as `unavailable` at its deadline, and meanwhile the client's other calls to that shard ran at 2% of their rate.

**Cause.** The resolver took every refusal with that status for a drain of the server, and replaced the connection.

**Fix.** The exchange tells the resolver whether the core or a handler has refused. A stopping worker pool refuses as a handler does, also in release 0.2.0, so its text is recognized. The error code `0xFFFFFF01` with
`unavailable` stays reserved, which the manual now says.

**Cost.** None.

**Test.** `ApplicationRefusalTest.ShardedSessionReportsServerDrainingOfPrepareAtOnce`.
