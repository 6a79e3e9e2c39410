# Responses of a slow server starved those of fast servers

**Found by** a model tester, on real processes.

**Symptom.** With Linux's default socket buffer, a client that pulled from a server with 60 ms of delay got 64 KiB from a healthy server in 59 ms instead of 0.6, and 4 MiB timed out.

**Cause.** One limit covers the pulled bytes of all connections. Each holds its part for its own round trip, so the slow one came to hold all of it.

**Fix.** A connection is slow if its round trip exceeds four times that of the fastest one that has pulled in the last 10 s, plus 1 ms. Slow connections together get half of the limit.
A fixed share per connection was rejected: it halves the window of a single connection, and a few slow ones still take everything.

**Cost.** Beside a fast server, slow ones pull at up to half the rate if the buffer is their limit. The first fast response after 10 s without one can still wait for one slow round trip.

**Test.** `PullLimitTest.SlowServerDoesNotDelayTheResponsesOfAFastOne`.
