# Refused responses hold back requests of two datagrams

**Found by** a model tester. 5f3382d has it too, for requests of any size.

**Symptom.** While the server refused calls for 4 MiB responses, about 75% of another method's requests of 1,600 B failed within their timeout of 50 ms. Those of 2,100 B all succeeded.

**Cause.** `TransferBackoff::get_index` takes a request of up to 2,000 B for a call with only a large response. But a request is pushed once it exceeds a datagram, about 1,400 B at an MTU of 1,500.

**Not tried.** Selecting the state by the channel's limit. That limit changes with the path's MTU, so a call could leave another state than it entered.

**Test.** `KnownIssue.RefusedResponsesDelayNoRequestOfTwoDatagrams`, an expected failure.

**Closed** by [one estimate per session, and a memory rule without one](../response-size.md). Its tests are now regular ones.
