# One replica acknowledged writes in a cluster of three nodes

Found by an independent model tester (core).

**Symptom.** `status` listed three active nodes, writes were acknowledged, and the loss of one disk lost 22 of 40. That happened while a
one-node cluster grew, and after `recover-range --keep`.

**Cause.** A quorum is a majority of the range's voters. Nothing compared the voters with the node count.

**Fix.** A leader that is the only voter refuses writes if the cluster has two joined members. A node that arrives while a range has fewer
than three replicas is `JOINING`, and counts only when every range has gained a replica. So a growing cluster refuses nothing, and is
a one-node cluster, with that durability, until its second node is `ACTIVE`. Ranges with one replica are copied first, to any rack.
`recover-range` waits up to 20 s for the second replicas, and otherwise says that writes are refused.

**Rejected.** Refusing during growth would fail writes for as long as the copy takes. Deriving `JOINING` from the range map cannot tell
a recovered range from one that has yet to grow.

**Limits.** If all ranges were overridden and no move has started, as on the last live node, one replica still acknowledges writes. A joining node
coordinates requests, so `system.peers` lists it.

**What remains.** Growth and the override of all ranges both still break the promise that a majority of min(3, nodes) replicas has each
acknowledged write. The second case lasts for as long as no other node has disk space for a replica, and no fix for it was tried.

**Test.** `SingleReplicaTest`. Its `growingClusterAcknowledgesNoWriteWithOneCopy` and
`clusterWithAllRangesOverriddenAcknowledgesNoWriteWithOneCopy` are expected to fail.

**Cost.** A recovered range serves only reads until it has a second replica. Each member has one more field in the metadata.

**Side effect.** With these changes `PeerCopyTest` met a race: a replaced member still counted as reachable, so its successor waited for its views before
it became a voter. The planner now treats such a member as down.
