# A pause beside a full disk stopped all writes

**Found by** an independent model tester (disks).

**How it showed.** One of three nodes was full, and another was paused for 5 s or restarted. All writes then timed out until the full node had space.

**Cause.** The full node stored entries while the other was absent, so the leader suspended that one. It stopped as soon as a majority with space was reachable again.
But the end of a suspension, like the verification of a restarted voter, needs commits without that voter.

**Fix.** A full follower refuses entries only while its range commits without it. `CommitStallDetector` reports a commit index that has not advanced for 2 s although the leader
has later entries, or a voter has disconnected.

**Rejected.** If the leader excluded a full voter, no `DELETE` could commit after another node's death. The follower cannot go by the suspensions in its own log, which lacks the entries that it refuses.

**Tests.** `PauseBesideFullDiskTest`, `FullDiskTest.writesResumeWhenAnotherNodeReturnsBesideABypassedOne`.

**Cost.** Writes resume some seconds after the return, and the full node catches up within its reserve for that.

## Beside a node without its reserve

Another independent model tester found that the writes still stopped if another program had taken the full node's reserve, or if its backlog was larger: with 53 MiB free and 250 MiB of backlog,
a pause of 8 s left two of four ranges without writes until space was freed, as in 0.4.0.

**Cause.** The leader suspended the absent voter because the full one answered its heartbeats. A suspension takes effect when it is appended, so from then on every commit needed the full voter, which could not catch up.
The first fix was also wrong about the verification of a restarted voter: that needs only a round of heartbeats.

**Fix.** Invariant: a voter is suspended only while the other counted voters that hold the commit index are a majority (`VoterExclusion`). The suspension could not have been committed any earlier.

**Tests.** `PauseBesideFullDiskTest.writesResumeBesideANodeWithoutItsReserve` and `writesResumeAfterARestartBesideANodeWithoutItsReserve`.
With the same numbers on real processes, 19 of 40 writes timed out after a pause and after a restart, and none with the fix.

**Cost.** None known. A leader of 0.4.0 still suspends early.
