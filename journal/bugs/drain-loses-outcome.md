# `drain` returned true although an outcome was lost

**Found by** a model tester, on real processes.

**Symptom.** A response of 4 MB waited in the server for the response memory of a live client. `drain` returned true after 2 s, and after `stop` the call
failed as `server_restarted` and `executed`. `drain` also returned true after it had given up on a paused or cut-off client that lacked an outcome.

**Cause.** A connection whose calls only wait sent nothing for half of `idle_timeout`, which the server took for a crash. `DrainMonitor` did not
distinguish giving up from finishing.

**Fix.** A retiring connection with calls sends a probe after 500 ms without an ack. The server reports an incomplete drain while a silent client has an
unacknowledged call, or once such a connection has expired, and `Server::drain` then returns false. It keeps monitoring that client, so a later `drain` can
succeed. `Server::drain` also waits for every thread: it returned at the first false report, which now can come before the timeout.

**Cost.** The server cannot tell a crashed client from a paused one. A client that is killed within 250 ms of its last answer, before it has acknowledged that,
makes `drain` return false until its connection has expired. Clients of earlier releases send no such probe; `drain` returns false for their waiting responses.

**Tests.** `DrainResultTest` in `tests/path/drain_result_test.cc`.
