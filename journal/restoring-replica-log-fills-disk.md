# The Raft log of a replica without rows filled the disk

**Found by** two independent model testers (salvage, operator tools).

**How it showed.** A node returned with 170 MiB free, received the 455 MB of log that its peers had kept while it copied snapshots, and exited. After an incomplete salvage, the log grew with every write.

**Cause.** A restoring member appends entries and applies none. Only applied entries were released, and one group holds back the segments of all.

**Fix.** When the log grows and under 64 MiB are free beside the reserve, `LogReleaser` asks the other replicas for their verified indexes. Only intact ones answer. The member releases the committed entries that both have
applied and that all members have synced. It still appends and votes. The released index stays while a snapshot runs, which would otherwise be outdated on arrival.

**Rejected designs.**

- Dropping appends at the reserve: the node's serving ranges still extend the log, and leaders keep four times as many entries for a responsive follower.
- Releasing regardless of space: the old rows, also those in `set-aside-base-N`, can catch up from the log without a source.
- Using ordinary chain reports: an idle range sends none.

**Tests.** `RangeSalvageTest.theLogOfAnOmittedRangeIsTrimmed`, `anOmittedRangeWithATrimmedLogRestartsAndFetchesItsRows` and `omittedRangesKeepTheEntriesThatOnlyOneReplicaHasApplied`.

**Cost.** Two more kinds of chain report. Released entries have two copies, as they would after the node's exit, and the replica then needs a snapshot.

**What remains.** While another replica is down or lacks rows too, the log is the second copy, and grows. Trimmed segments stay as spares up to the log's target size.
