# Payments: the gateway dropped a `traceparent` that followed large metadata

**Found by** a model tester, as a lead.

**How it showed.** After 600 bytes of other metadata, the shards' audit logs lacked the transfer.

**Cause.** The gateway [forwards the entries that fit](payments-large-metadata.md) in their order.

**Fix.** It copies the `traceparent` first. **Cost.** Another entry may be dropped instead.

**Test.** `PaymentsShardTest.GatewayForwardsATraceparentAfterLargeMetadata`.
