# A later session left the cluster of its seeds

**Found by** a model tester, with the script `later-session-leaves-its-seeds-cluster`.

**Symptom.** While a client was idle, another cluster with the same name and keys got the former address of a backup that was no seed. It confirmed all commands of the client's next session with a `shard_count`.

**Cause.** An [inherited view](new-session-inherits-former-cluster.md) moved to the first other cluster that answered at any known replica's address.

**Fix.** It moves only at a seed's map, and only once another cluster has answered at a known replica's address. The seeds are those that their names have at that time. The first fix used those of the opening, and took every replica for a seed if there were none yet.

**Cost.** If a cluster is created anew and no seed is a known replica, the session follows only after the locator has asked the seeds.

**Test.** `InheritedViewTest.MovesOnlyToTheClusterOfASeed`.
