# A catch-up hid a moving row from a read of several view partitions

**Found by** the cluster simulation: `scripts/simulate --scenario mixed --seed 9601328 --workload cuts` at 0708b206, one of 2,000 new seeds.

**How it showed.** A row had moved between two partitions of the read just before its feed's source lost power. The result had it in neither.

**Cause.** One node had stored the delete, so the [cut](row-moving-between-partitions.md) included the move. The other node then caught up from a new source, a second later, when the row had moved on to a third partition.
A catch-up omits the keys that a row had in between. `FrameRecorder` counted it as a gap only if it had a row in the read's keys, so it took that node's old snapshot for the state at the cut.

**Fix.** Invariant: a catch-up proves a state only at its high-water mark. One that ends beyond the cut loses the snapshot, whatever its rows, and the read starts again.

**Test.** `FrameRecorderTest.failsAfterACatchUpPastTheCutWithoutASelectedRow`, and that seed.

**Cost.** A read that waits for a feed to find a new source more often uses one of its two restarts.

**A wrong guess:** the row had a referenced value, but that had not been replaced.
