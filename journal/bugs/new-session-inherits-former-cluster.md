# A new sharded session was bound to a cluster that no longer existed

**Found by** two model testers, with the script `new-session-inherits-former-cluster`. It was a regression of [the fix that binds a session to its cluster](session-switches-to-other-cluster.md).

**Symptom.** A cluster was created anew at the same addresses while a client was idle. The client opened a new session with a `shard_count`, and all of its calls failed as `wrong_service`.

**Cause.** Such a session fetches no map, and joined any `ClusterView` with the same seeds that had not met another cluster. An idle view meets none.

**Fix.** It joins a view that is bound to a cluster only if that cluster has answered within the last 0.1 s. The resolver's tick records the send time of the latest acknowledged packet, so the data path does nothing new.
Otherwise the session gets a new view that inherits the ids and locations. Until a replica confirms them, that view follows [a seed](later-session-leaves-its-seeds-cluster.md) to another cluster, but only if another cluster has the address of a known replica.

| Option | Outcome |
|---|---|
| Share only while a session of the view is open | Rejected: an idle open session still passes on its cluster, and a session per call would connect each time. |
| Move the new session to another view when it meets the other cluster | Rejected: its calls are already queued at a shared peer, and the core cannot move a session between peers. |
| Share only after a recent answer, and otherwise start with an empty view | Built first. A later session then followed a seed of another cluster, which `LaterSessionsWithAStatedCountIgnoreASeedOfAnotherCluster` showed. |
| Share only after a recent answer, and otherwise inherit | Chosen. Sharing matters under load, and then the answers are recent. |

The first version allowed 0.5 s. That was too long: a script stopped a cluster and had a new one healthy in 0.24 s.

**Cost.** A session with a stated count that is opened on an idle client gets connections of its own, so a session per call connects anew below 10 calls/s. If a cluster is replaced and the session opened within 0.1 s of the former cluster's last answer, its calls still fail as `wrong_service`; the next session works.

**Tests.** `ClusterIdentitySessionTest.NewSessionDoesNotInheritTheFormerClusterOfAnIdleOne`, and `SessionsWithAStatedCountShareAConnectionThatIsInUse` for the cost.
