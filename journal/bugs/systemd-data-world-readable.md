# Every local user could read a replica's log under the supplied unit

**Found by** a model tester, with the script `systemd-data-world-readable`.

**Cause.** Only a directory that the replica created had mode 0700, and files were created with 0666. systemd creates the directory itself, with 0755.

**Fix.** Files are created with mode 0600, and the unit sets `StateDirectoryMode=0700`. Existing files keep their mode, which an operator may have chosen, so the changelog has a step for them.

**A regression.** The first version gave a directory store's records that mode too. After `crpc shard replace` as root, the replicas could not read theirs (found by a model tester, with the script
`root-tool-locks-file-store`). Records have no secret, and keep their earlier mode.

**Tests.** `DataDirectory.FilesInAnExistingDirectoryArePrivate` and `DirectoryStoreTest.RecordIsReadableByAnotherUserThanItsWriter`.
