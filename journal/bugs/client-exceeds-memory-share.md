# A client with several connections exceeds its share of server memory

**Found by** a model reviewer, as a contradiction between two documents.

**Symptom.** One client with four values of `connection_index` holds over 40 of 64 MiB, where one client should get about half.

**Cause.** The share is computed per connection. A handshake does not identify the client, and its address can be that of many clients behind NAT. No fix was attempted.

**Test.** `KnownIssueClientMemoryShare.ClientWithSeveralConnectionsHoldsHalfOfTheLimitAtMost`.

**Closed** by [one estimate per session, and a memory rule without one](../response-size.md). Its tests are now regular ones.
