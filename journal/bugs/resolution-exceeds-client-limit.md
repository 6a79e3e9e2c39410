# A client with a small `max_message_bytes` never resolved its calls

**Found by** a model tester, on real processes at 029906aa.

**How it showed.** With a limit of 64 KiB and 1,000 small calls in flight, one SIGKILL of the primary left 942 calls `unknown`, and the client repeated its resolution for ever. No answer was wrong.

**Cause.** The replica filled the response up to its own limit, so the client got `response_too_large` each time. The request could exceed the client's limit in the same way, with up to 4,096 calls.

**Fix.** The request states the client's limit, and has only as many calls as fit it. The replica already answered a prefix of the calls. Halving the count after each failure would need no new field, but the
client could not tell the outcome of a single call that is too large.

**Test.** `ResolutionsFitTheClientsMaxMessageBytes`.
