# Failures of real machines

## The question

**Do shards survive real failures of machines?** One machine cannot answer that:

- SIGKILL keeps the page cache, so no test of real processes has depended on `fdatasync`. Only the simulated file system has lost unsynced writes, by our own model of ext4.
- Processes on one machine share a clock, a disk and a network without a tail. The election timeout of 50 ms has never met a path that stalls by itself.
- docs/deployment.md has only been followed on loopback, with an etcd that never loses a machine.

The smallest cluster that answers it has three zones, each with one etcd member and one replica of 18 shards: enough for a median and a 90th percentile per zone fault.
Each replica has a machine of its own, so that one power loss hits one replica. With clients in every zone that makes about 60 machines.
