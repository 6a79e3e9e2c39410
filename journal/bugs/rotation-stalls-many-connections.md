# A rotation stalled a client with many connections

**Found by** a model tester. With 400 servers, 10,000 calls/s and a 10 ms timeout, step 2 failed 212 to 355 calls.

**Cause.** Every successor started at once, and its HELLO, its probe and its predecessor's CLOSE ran before any call. So did the CLOSE of every
connection that the end of the key overlap retired.

**Fix.** One successor starts every 500 us. With more than 500 connections they start sooner, aiming at 250 ms in total, but only while no connection
is due. At the end of the overlap the remaining connections retire at once, and the idle ones send their CLOSE at the same pace.

**Failed attempt.** With the shorter interval regardless of load, and all closes at once, 5,000 connections with a 100 ms timeout failed over 2,300 calls,
against the tester's 478 before. Now 1,000, 5,000 and 20,000 connections fail none in two rotations each.

**Cost.** `set_credentials` takes about 210 ms for 400 servers, instead of 26 to 54 ms, and an `Endpoint` keeps its old key for as long.
With 5,000 connections the 0.5 s end first, and the next call on each remaining one waits for a handshake.

**Tests.** `SuccessionTest.RotationOfManyConnectionsFailsNoCall` and `IdentityChangeOfManyConnectionsAppliesAtOnceAndFailsNoCall`.
