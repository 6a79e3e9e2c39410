# Payments: a closed or broken output stopped a shard

**Found by** a model tester, by reading the code.

**How it showed.** The first audit record killed a shard whose output was a pipe without a reader. With closed standard descriptors, their numbers went
to the next files that the process opened, which then received its output.

**Cause.** `main` neither ignored `SIGPIPE` nor reserved descriptors 0 to 2.

**Fix.** It does both. The frontend and `analytics` exit with an error if they cannot write a result.

**Cost.** A server whose output is broken keeps serving without its audit log.

**Tests.** `test_shard_serves_with_closed_or_broken_output` in payments_test.py.
