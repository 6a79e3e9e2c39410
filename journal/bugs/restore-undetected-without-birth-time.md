# Every second restore went unnoticed on a file system without birth times

**Found** by a model tester, with the script `restore-undetected-without-birth-time`. With a directory store on ext4 with 128-byte inodes, the shard was healthy with about 200 of 1,200 confirmed updates after 3 of 6 restores.

**Cause.** Without a birth time, a file's id depended on its inode number. Each write renames a new file over the record, so two numbers alternate.

**Fix.** The id there also covers the inode's generation. Bit 30 of the modification time says so, and files of the previous release keep their ids until their next write. In the script, the three
[copied directories](etcd-restore-hidden-by-probes.md) now stop the shard as well.

**Cost.** On such a file system, the previous release takes a record that this one has written for a restored one.

**Not chosen.** Changing the hash for all files would turn every existing directory into a copy. Refusing file systems with neither a birth time nor a generation would refuse tmpfs before Linux 5.18, which reuses no inode numbers.

**Tests.** `ReusedInodeNumberWithoutBirthTimeGetsAnotherId` and `TimesOfThePreviousReleaseKeepTheirIds` in `storage_test`.
