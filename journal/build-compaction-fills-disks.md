# The compaction of a view build filled all disks

**Found by** an independent model tester (operator tools).

**How it showed.** A build of 312,500 rows with small cells, on three nodes with 260 MiB free, ended all of them, and again after a restart.

**Cause.** The [reserve](restore-fills-disks.md) counted only unflushed writes. The build's flushes start a compaction, whose output is as large as its input.

**Fix.** The view store also reserves the size of its table files, up to 16 write buffers, which is a full level 0 and base level. `status` uses the same figure.

**Test.** `CompactionReserveTest`, for the size of the reserve.

**Cost.** A build that would have fitted can now wait. `status` then also says that the node copies no range, although base rows are copied down to 64 MiB.

**What remains.** A compaction of deeper levels can be larger. The base store has no such reserve: a running compaction would count twice, which only pauses a build, but would fail a restore.
