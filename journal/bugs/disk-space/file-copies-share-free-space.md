# The file copies of several ranges filled the disk, and none ended

**Found by** an independent model tester (storage).

**How it showed.** A node had four drifted ranges of 95 MiB, and room for 2.3. The copies stopped at 48 to 66 MiB each, and stayed there. No log line named the wait.

**Cause.** A copy of files reserved nothing, and kept its files when it paused. Each retry renewed the timeout that would have deleted them.

**Fix.** Invariant: a copy of files has reserved all that it lacks, or else gives up the files that it has. `SnapshotReceiver` reserves at the header, which lists the sizes. A copy that does not fit logs that, and starts again
when the space is free, or after a minute.

**Tests.** `FileSnapshotSpaceTest`. Its first version emptied the node's disk, so the planner cancelled the moves to the nearly full node, and no fix could have passed it. It now lets the replicas drift.

**Cost.** A copy whose space another writer takes starts again from its first file. Reserved space counts as used, so the logs shrink and other jobs pause at the start of a copy instead of its end.
