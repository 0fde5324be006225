# A repair of several replicas overruns the disk reserve

**Found by** an independent model tester (operator tools).

**How it showed.** A node with 330 MiB free had four drifted replicas of 50 MiB. During `repair` its disk filled, and it exited.

**Cause,** from the code only. `ReplicaHost.sumSnapshotBytes` counts one shard's running transfers, and `DiskMeter` ignores unflushed chunks.

**Not fixed.** No fix was tried. It probably needs one reservation for the node, from staging until the installation is flushed.

A simulated test with two snapshots did not show it: one shard and two behaved alike at each amount of free space, which was a constant there.
`ConcurrentSnapshotsTest` subtracts each write from it, and is expected to fail. It covers the shards, but not the unflushed chunks.
