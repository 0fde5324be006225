# A repair of several replicas overran the disk reserve

**Found by** an independent model tester (operator tools).

**How it showed.** A node with 330 MiB free had four drifted replicas of 50 MiB. During `repair` its disk filled, and it exited. It is a race: two later runs of the faulty code survived.

**Cause.** A transfer counted only the others of its shard, and neither unflushed chunks nor the copies that `BlobCollector` was about to write.

**Fix.** `SnapshotReservations` holds each staged chunk's size for the whole node until the chunk is installed. From then on the store counts it as a pending write, as it does a round of its collector.
Snapshots, restores, view builds and both collectors subtract each other's pending writes from the free space. Transfers that were abandoned for space are repeated one at a time,
because they could otherwise displace each other again, and an abandonment flushes the store so that its space returns.

**Failed attempt.** A simulated test with two snapshots and constant free space did not show the bug.

**Tests.** `ConcurrentSnapshotsTest`, `FreeDiskBytesTest.subtractsItsOwnAndExternalPendingWrites`, `BlobStoreTest.announcesTheBytesOfARoundUntilTheyAreCopied`.

**Cost.** Copies pause earlier by the size of the write buffers, and a restore or rebuild counts the other store's buffers too.

**What remains.** Snapshots reserve nothing for a compaction.
