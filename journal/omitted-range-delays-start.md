# A partial salvage kept the CQL port closed, and its log grew

**Found by** an independent model tester (salvage).

**How it showed.** A node with omitted ranges opened its CQL port after 15 to 30 s, and `status` did not name the salvage.

**Cause.** `ReplayMonitor` waited for snapshots that had no space.

**Fix.** Such a range does not count as replaying. `status` names an incomplete salvage and a disk at its reserve. It first did so even after all ranges had been fetched, so the runbook's `--wait-healthy` never ended.

**Tests.** `RangeSalvageTest.aRangeWithoutSpaceDoesNotDelayTheEndOfTheReplay`, `ClusterStatusBuilderTest.namesAnIncompleteSalvageAndAFullDisk`.

**Cost.** None.

**Still open.** An omitted range appends entries and applies none, so the node's shared Raft log is not trimmed (`RangeSalvageTest.theLogOfAnOmittedRangeIsTrimmed`, expected to fail).
Releasing the entries that both other replicas have applied was considered and not built. The rows in `set-aside-base-N` are usable only with that log, and are the
last intact copy if the other two find damage of their own later. A full disk stops one node and loses nothing.
