# After one stall, a client keeps shedding feasible requests

**Found by** a model tester, as a regression of 7ea45f8. On a link of 100 Mbit/s, a client sent 20 requests/s of 100 KB beside a backlogged stream of 400 KB messages.
All succeeded. From 10 to 18 s after one pause of the server for 0.6 s, 160 of 160 ended as `server_overloaded`. A closed loop of ten requests of 800 KB, without a stream, lost 22 to 23%.

**Cause.** Each shed request prolongs the overload (`LoadShedder::record_shed_transfer`). It ends only when the connection has no transfer, or sheds nothing for a timeout.
A stream's chunk has no deadline, so it always seems to gain from shedding.

**Test.** `RequestsBesideABacklogSucceedAgainAfterAStall`.

**Fix.** That rule is removed: only a call that times out or is refused prolongs the overload.

**Cost.** A sustained overload of [short responses](short-transfers-of-many-connections.md) keeps 247 of 440 calls/s, instead of over 350.
