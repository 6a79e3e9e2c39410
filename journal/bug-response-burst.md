# None of a burst of large responses finished

**Found by** a model tester. 50 clients each fetched a 4 MiB response at once, through a link that carries 28 within the timeout. All ended
`timeout`/`executed`; commit f66760e finishes about 19 of each burst.

**Cause.** The pulls share the link equally, so all are late together. A late request is refused in progress, but a response cannot be.

**Status.** Open.

**Test.** `KnownIssue.OneBurstOfResponsesFinishesMostOfWhatFits`.
