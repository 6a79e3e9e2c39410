# Sixteen deferred large requests blocked all others of a session

**Found by** two model testers, on real processes.

**Symptom.** With 16 deferred calls of over 2,000 bytes, or one backlogged stream, every further such call of a default session timed out in its queue, although most slots were free.

**Cause.** Large requests got half of the 32 base slots, and none of the slots that deferred calls add.

**Fix.** They also get the slots that their own deferrals have added. A fixed `slot_count` adds none, so half of it still goes to small calls.

**Cost.** The server holds the request of a deferred call. Without a bound, a backlog of 4 MiB requests for a slow worker would fill its memory and be refused, where it used
to wait in the client. Requests of over 66 KiB therefore use the added slots only while the session's deferred large requests total at most 64 MiB. One session can so hold
32 requests of 4 MiB in the server instead of 16.

**Tests.** `DeferredSlotTest` in `tests/core/deferred_slot_test.cc`.
