# A server's low slot limit gave a session more shared credits

**Found by** the simulator, with seed 810149230: "session 8 has 1057 fragments in flight but 1056 credits". The checker had accepted 2,048 credits for
every default session until it began to count deferred calls. The first guess, the credits of a burst's copies, was wrong.

**Cause.** The default `credit_count` was computed once, from the 1,024 slots that a default session can grow to. The shared credits were that number
minus the slots that the server allows. With `max_slots_per_session` at 7, a session therefore had 2,041 shared credits instead of 1,024.

**Fix.** The default is computed from the slots that the server allows. Only sessions whose slots the server limits change: a large message of theirs
has at most 1,025 fragments in flight, as on any other server.

**Test.** `DefaultSlotsTest.LowSlotLimitOfTheServerAddsNoSharedCredits` saw 2,041 before the fix.
