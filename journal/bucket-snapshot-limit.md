# Concurrent aggregates over many buckets lose their snapshots

**Found by** an independent model tester (views). On three nodes with one shard each, 12 clients aggregated a view partition of 64 buckets under writes.
In two runs, 4 of 33 and 11 of 46 reads failed with an expired snapshot. No answer was wrong, and without writes none failed.

**Probable cause.** A read retains one snapshot for each bucket. `RetainedSnapshots` keeps at most 256 for each shard across flushes, and releases the others.
The limit of 32 write buffers was not ruled out in those runs.

**Open.** No fix was attempted. Narrowing a snapshot to its partition instead of its range could allow a higher limit.

**Test.** `RetainedSnapshotMemoryTest.retainsTheSnapshotsOfFiveReadsOf64BucketsAcrossFlushes` exceeds the limit of 256, and is expected to fail.
