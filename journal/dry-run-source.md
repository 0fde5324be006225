# A dry run rebuilt view segments from a drifted base replica

**Found by** an independent model tester (views), as a regression of [known-view-drift.md](known-view-drift.md). One node lacked 200 base rows and
20 view rows of 400. After `repair --dry-run` its view had 326 rows instead of 380.

**Cause.** The dry run cleared the differing segments. Their source was the local base replica, which the same job had found drifted and left serving.

**Fix.** A scrub records its result on the replica, and a replica that is marked as drifted rejects every copy chunk. The subscriber then takes the next
replica. This also covers builds, rebuilds and restores after the dry run. A replacement or a clean scrub removes the mark. The view now returns to 400 rows.

**Rejected.** Leaving the segments of reported base ranges alone would keep a view replica answering that is known to be incomplete.

**Test.** `PeerCopyTest.rebuildsNoSegmentFromABaseReplicaThatTheDryRunFoundDrifted`.

**Cost.** If a dry run has found every reachable replica of a range drifted, as on one node, builds and rebuilds from that range wait for a `repair`, for all tables that existed at the scan.

**What remains.** The mark is held in memory. If the node restarts before the rebuild ends, the copy continues from its drifted rows, until a `repair` corrects both stores.
`rebuildsNoSegmentFromADriftedBaseReplicaAfterItsRestart` is expected to fail. The stored restore marker would make the restart replace the replica, which a dry run
must not cause, so this needs a new state record. That was not attempted.

An independent model tester (views) then showed that drift in the base store alone and any later restart suffice: a view created afterwards had 200 of 400 rows
on that node, and the status listed no problem. `BuildAfterDryRunTest.copiesNoDriftAfterARestart` is expected to fail.
