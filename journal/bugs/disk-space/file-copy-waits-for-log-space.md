# A file copy waited for space that the Raft log would have given up

**Found by** an independent model tester (disk space).

**How it showed.** A range of 95 MiB had drifted on an idle node with 70 MiB beside its reserve, and a Raft log of 82 MiB that can shrink to 32. The replica was never replaced.
It was first taken for a regression of [the reservation at the header](file-copies-share-free-space.md), but the code before that stalled in three of four runs too.

**Cause.** The logs shrink only when the available space is negative, and a refused reservation claims nothing.

**Fix.** The Raft log and the change logs yield to a waiting copy of files as they do to a running one: `DiskReservations.getAvailableLogBytes` subtracts the largest such copy, and an eighth more. The replica is now replaced in 2 s.

**Test.** `FileSnapshotSpaceTest.raftLogShrinksForACopyThatWaitsForSpace`. No test covers the change logs, which are trimmed up to a minute later.

**Cost.** The logs' limits stay at their minimum while a copy waits that can never fit.

**Under large writes, open.** An independent model tester (storage) wrote about 6 MB/s while a replica waited. The Raft log grew from 32 to 121 MiB, and the copy began about 60 s after space was freed. With two such ranges the node became full.
By reading, the waiting replica applies nothing, and so pins the log. The build before the fix was as slow.

**Still open.** The Raft log's limit counts segments of the nominal size. If they exceed it together by more than the copy lacks, none is deleted (`raftLogWithOversizedSegmentsShrinksForACopy`). Dividing by their mean size was not tried.
A snapshot of rows that waits for space shrinks no log. Change streams keep their records, because discarding them for a copy that may never fit is worse than the wait.
