# Payments: the gateway started on a damaged receipt file

**Found by** a model tester, before the file's format was released.

**How it showed.** After one flipped bit, a healthy shard refused calls until its restart. With a zeroed record and a shard on a backup, the gateway confirmed an overdraft.

**Cause.** The record had no checksum of its own, and an empty or zeroed file counted as an interrupted first write.

**Fix.** The record ends with a CRC-32. A new file is written as `shard-INDEX.new`, with the empty receipt, and then renamed, so the exception for zeros is deleted.

**Cost.** The record has 64 bytes instead of 32, and the files of 07bf5ee do not open. A gateway's first start writes once for each shard, so it fails on a full disk.

**Tests.** `PaymentsReceiptFileTest.DoesNotOpenAfterDamage` flips each bit, and zeroes, empties, truncates and extends the file. With `OpensAfterAnInterruptedCreation`
it replaces `OpensAfterATornFirstWriteButNotAfterOtherDamage`, which required that a zeroed file opens.
