# One etcd member that started a cluster of its own stopped all takeovers

**Found by** a model tester, with the script `etcd-foreign-member-stops-takeover`.

**Cause.** The first answer with status 200 counted, and its server was preferred from then on. A read of one cluster could also be checked against the Status of the other, which looked like a restore.

**Fix.** Each answer carries etcd's cluster id, and is a vote of its address for 60 s (`ClusterVote`). An address gets no requests, and its answers do not count, while at least as many have voted for another cluster.
A new process waits for a majority, or until every address has answered or failed, for at most 500 ms. A read and its Status must have the same cluster id.

**Rejected.** Pinning the first id would make a restore with a new cluster token need a restart of every replica, and a process could pin the wrong one. Requiring a majority of the addresses fails with
a list that still names a replaced member while another one is down.

**Cost.** The first request of a process takes one more round trip. Replicas accept a new cluster with fewer members than the old one only after 60 s.
If only the foreign address answers for that long, it counts: the replicas report that it lacks their record, and return to their cluster once that answers.

**Tests.** `EtcdStore.MemberThatStartsAClusterOfItsOwnIsIgnored` and `ClusterVote.MinorityIsRejectedUntilTheAnswersOfTheOthersExpire`.
