# A canary's checkpoint stopped the shard at its next restart

**Found by** a model tester, with the script `older-release-gets-newer-snapshot`.

**Symptom.** A backup ran a release with a new snapshot format for a while. After a power loss, the primary could not read its own checkpoint.

**Cause.** The primary stores a backup's checkpoint unread, and chose that backup without regard to its release.

**Fix.** Each replica reports a checksum of the code and constants of the module that defines its state machine. The primary takes a checkpoint only from a
backup with its own checksum. Without one it hands over after 100 election timeouts, because a backup writes its own.

A declared format version would be exact, but would protect no program that omits it. A joiner still gets any source's snapshot: it reads that at once, and a
failure stops only itself. [The procedure](../../docs/upgrades.md) changes a format in two rollouts.

**Cost.** A process reads its program once at the start. Three different builds cause one handover per checkpoint.

**Tests.** `APrimaryStoresNoCheckpointOfAnotherRelease`.
