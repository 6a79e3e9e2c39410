# A restored key stayed retired on its connections

**Found by** a model tester, by reading. After a key was dropped and listed again, the next call of an idle client failed with
`authentication_failed`.

**Cause and fix.** Nothing cleared a connection's `key_expiry_time`. A key change now clears it if the key is in the ring. It costs nothing.

**Test.** `RotationTest.RestoredKeyWorksOnItsEarlierConnections`.
