# Two matching replicas of five refuse every snapshot

**Found by** the simulation: `scripts/simulate --scenario two_lost_disks --seed 10101103 --workload transactions` at 1b78fb74. It is open, and 0.5.0 has it too.

**Symptom.** Two of five replicas had fallen behind the Raft log, and a third lost its disk. The other two were intact, but the range committed nothing from 22 s until the run
failed at 224 s, with no fault active after 45 s. `status` named no wait. No write was lost, and no answer was wrong.

**Cause.** Among five voters only a majority confirms a chain, so both sources stayed unconfirmed. [Such a source](copy-outvotes-replica.md) sends a snapshot if no third voter may answer, or if its
audit lists no write without effect. The audits failed, and each source counted the other as a third voter, although that one had already answered with the same chain. A single source would have been copied.
`QuorumWait` hid the wait, because the awaited voter was reachable.

**Wrong guess.** The seed divides chunks by 710, so it looked like an [endless snapshot](../membership/endless-snapshots.md). But no chunk was ever sent.

**Tests.** `MatchingSourcesTest`. Its first case is an expected failure, and fails on 0.5.0 too. The second shows that `recover-range --keep` ends the stall. The third requires
the wait for a paused third replica if both sources have missed the write.

**Proposed fix, not applied** because the full tests have not run with it. An undisputed source also sends a snapshot if every voter that may answer has matched its chain. It first checks its rows against their digests.

```diff
--- a/core/src/main/java/io/rangeview/table/drift/ChainMatches.java
+++ b/core/src/main/java/io/rangeview/table/drift/ChainMatches.java
@@ -54,3 +54,4 @@ final class ChainMatches {
 
-    private boolean hasMatched(long voterId, long index) {
+    /** {@code index} must be after the majority's match, because earlier matches are not kept. */
+    boolean hasMatched(long voterId, long index) {
         return voterId == nodeId
--- a/core/src/main/java/io/rangeview/table/drift/DriftDetector.java
+++ b/core/src/main/java/io/rangeview/table/drift/DriftDetector.java
@@ -185,2 +185,7 @@ public final class DriftDetector {
 
+    /** Returns whether no voter contradicts this replica, and each of {@code voterIds} has matched at {@code index} or later, without a majority. */
+    public boolean isMatchedByAll(List<Long> voterIds, long index) {
+        return !isDisputed() && voterIds.stream().allMatch(voterId -> matches.hasMatched(voterId, index));
+    }
+
     /** Returns whether this replica is contradicted by a voter that has not failed its audit. */
--- a/core/src/main/java/io/rangeview/table/replica/SnapshotSender.java
+++ b/core/src/main/java/io/rangeview/table/replica/SnapshotSender.java
@@ -249,2 +249,7 @@ final class SnapshotSender implements TransferEndpoint.SourceFactory {
                 decision.accept(true);
+            } else if (detector.isMatchedByAll(
+                    thirdVoterIds, openedScan.getState().getPosition().index())) {
+                // Two of five voters are no majority, but no further chain can arrive before this snapshot.
+                request = request.withInitialCheck();
+                decision.accept(true);
             } else {
```

With it, the seed passes, and its three replicas are restored by 28.1 s. So do the first and third case, among 175 tests of `simulation.drift`, `table.drift` and `table.replica`, `FiveReplicaTest` and `LayoutChangeTest`.
With `anyMatch` instead of `allMatch`, the third case loses the write.

**Its cost.** If both sources have missed the same update and no other replica has a chain, the copies miss it too, as those of a single source do.

**Not covered by it, from reading the code.** If the third replica is down but not replaced, the range rightly waits for it, and `status` may hide that wait for the same reason.
