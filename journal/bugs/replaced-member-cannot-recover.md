# A member that was being replaced could not recover its shard

**Found by** `crpc-simulate-consensus --seed 402729064` at 029906aa.

**Cause.** A late `crpc shard replace` landed on a restored record, and removed the primary's address. The primary kept serving, but refused the recovery that the restored store needs, and the backups refused it
because they had a primary. The same refusal would meet the only survivor of a shard whose move is unfinished.

**Fix.** Any process that the record lists can recover. It becomes the only member, and is moved afterwards.

**Test.** `ShardRecoveryTest.MemberThatIsBeingReplacedCanRecoverTheShard`.
