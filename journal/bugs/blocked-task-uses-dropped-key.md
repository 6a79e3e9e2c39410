# A blocked task called under a dropped key

**Found by** a model tester, as a regression of the limit on the wait in `set_credentials`, before its release. A task blocked a `Client`'s thread
for 0.8 s and then made a call. It ran under the key that `set_credentials` had dropped meanwhile, in 5 of 5 rounds.

**Cause.** The event loop applied new keys after response callbacks, but not after tasks, handlers or timeout callbacks, which also precede transmission.

**Fix.** It applies them after those too. A key change can destroy a connection, so one that arrives while `run_connections` holds its list of due
connections ends that poll's transmissions, and the next poll carries it out.

**Cost.** One more check of an empty task queue per poll with work, and per group of failure callbacks. It was not measured.

**Tests.** `ClientKeyChangeTest.CallOfABlockedTaskUsesTheNewKey`, `CallOfABlockedTimeoutCallbackUsesTheNewKey` and
`CallAfterTheTimeoutOfATransmittedCallUsesTheNewKey`.
