# The key check overloaded a restarted server

**Found by** a model tester, as a regression of the [key check](rejected-key-changes-identity.md). 40 clients with 400 connections in all listed 400 keys before
the server's. After a clean restart it rejected 195,000 HELLOs, and 1,721 calls timed out or were refused as overloaded.

**Cause.** A NOTICE rejected one key, so each connection sent 400 HELLOs at once, and repeated all unanswered ones after 2 ms. The check gave up after 1 s even while
rejections arrived.

**Fix.** A rejection states the range of key ids around the HELLO's for which the server has no key, in a field that was zero. One NOTICE of a server with one key ends the
check. The check sends rounds of 16 to 64 HELLOs, and only silence counts towards its timeout. Answers can now outlast the check, so only a rejection of the current key
retires a silent connection.

**Cost.** A compatible protocol change. A rejection reveals key ids, as a RESET already did. A server of an earlier release still gets one HELLO per earlier key,
now in 8 round trips for 400 keys instead of one.

**Tests.** `KeyPerServerTest.ReconnectionSendsFewHellos` and `CheckAgainstAnEarlierReleaseHasAWindow`. Two tests of `ManyKeysTest` need a search of one round trip
per key, so their server now rejects as an earlier release does. Their assertions are unchanged.

**Still open.** With a server of 5f3382d the check needs 160,000 HELLOs, and 318 calls timed out in one run: `ReconnectionToAnEarlierReleaseSendsFewHellos`.
Smaller rounds were worse: 2,196 calls with a first round of 4, and 4,567 with all rounds of 16.
A later run had 325 timeouts. Such a server rejects one key per HELLO and can add a key at any time, so omitting one could give calls the wrong identity.
Not tried: one check for all connections of a client, and listing the server's key ids through RESETs.

**Negotiation.** The range now needs feature `0x10`: `RejectionHasNoRangeWithoutTheFeature`. That hides no key id. A server of 5f3382d with three keys showed all three
ids in its RESETs to three datagrams without a key.
