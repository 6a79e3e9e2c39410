# A dropped key started a handler 10 s later

**Found by** a model tester. A client paused in the middle of a large request, its key was dropped, and the handler ran when it resumed.

**Cause.** The server checked the key only at a request's first fragment.

**Fix.** It checks again at the last one. Refusing only a request that has stalled would not help: a client can send it slowly, and choose
its last bytes late.

**Cost.** A request that is still incomplete 500 ms after step 3 of a rotation is refused with `not_executed`. The documented check of
`crpc_key_connections` before that step rules this out.

**Test.** `RotationTest.RequestThatIsIncompleteAfterTheGracePeriodIsRefused`. `ProgressTest.UploadOutlastsKeyRotation` required the old
behavior; its server now drops the key once the upload is complete.

**Open.** That cost breaks the released promise, which refuses only *new* calls. The released test is the expected failure `KnownIssueProgressTest.UploadOutlastsADroppedKey`.
Letting every upload finish would bring this bug back, which is worse. A bound on the upload's remaining time was not tried.
