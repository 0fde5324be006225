# Leads about files and space that were refuted, or stay open

**Found by** an independent model tester (storage), by reading.

| Lead | Outcome |
| --- | --- |
| A drifted replica whose copy lacks space reopens its own rows every 5 to 40 s, and might answer from them | Refuted for skipped writes. It answers only after another voter has confirmed its delta chain. `FileSnapshotSpaceTest.driftedReplicaWithoutSpaceReturnsNoOutdatedRow` reads through it meanwhile |
| A salvage opens the damaged store with compactions enabled, although it may be the only copy | No loss, by reasoning only. A compaction checks each block that it reads, and replaces its inputs only after it has written all their visible records. One that meets the damage fails, and changes no file |
| Damage on a disk without a free block ends the process, and so does `EIO` in a read of the Raft log | Both were fixed before: `NodeInstance.recordDamage`, `FileErrors.translateReadFailure` |
| With a descriptor limit of 16,384 or more, RocksDB keeps each blob file open that was read | Open, and not run. A change stream adds about 1,500 such files a day, so it takes a retention of several days, a consumer that reads all of it, and a limit far below that of the systemd unit |
