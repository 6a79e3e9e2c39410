# The status of a serving shard suggested a recovery

**Found by** a model tester on real processes, with the script `replace-accepts-other-ip-version`. After `crpc shard replace` to an IPv6 address, `crpc cluster status` said that the three healthy IPv4 replicas did not respond, and suggested `crpc shard recover`.

**Cause.** That was the new replica's own view, which the tool printed unchanged. Any replica that is cut off from the others has it.

**Fix.** While a primary serves, the tool says that this replica has no contact with it, and adds the rule for IP versions if theirs differ.

`shard replace` still accepts the address. A mixed shard works if its replicas listen on `[::]`, which the store does not record.

**Test.** `ShardCommandsTest.StatusSuggestsNoRecoveryForAJoinerOfAnotherIpVersion`.
