# A map field in a result stopped the backups

**Found by** a model tester, with the script `protobuf-map-result-stops-shard`.

**Symptom.** Ten commands whose Protocol Buffers result had a map stopped one or both backups as not deterministic.

**Cause.** The codec wrote map entries in the order of a randomly seeded hash table.

**Fix.** The codec serializes deterministically. The streams for that took 28 ns for a message of two integers, against 16 ns, so a type whose descriptors
contain no map keeps the direct call. It is the codec and not `encode_result` that sorts, so attachments and an application's own wrappers are covered. Three
different checksums still stop the backups.

**Cost.** Messages with maps are sorted in ordinary calls too, and lite messages always take the streams.

**Tests.** `EqualMapsHaveEqualEncodings`.
