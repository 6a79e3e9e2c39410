# Payments: a transfer with nearly 1,024 bytes of metadata never completed

**Found by** a model tester, as a lead. It is in no release.

**How it showed.** A transfer with a `traceparent` of 950 bytes got no final result.

**Cause.** The gateway adds its receipts to the caller's metadata, and `Metadata::set` threw at the size limit.

**Fix.** The gateway forwards only the entries that fit in 640 bytes.

**Cost.** The shards do not see the other entries.

**Test.** `PaymentsShardTest.GatewayAcceptsMetadataNearTheSizeLimit`.
