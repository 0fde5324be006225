# An added site got only witnesses of some ranges

**Found by** an independent model tester (layouts).

**How it showed.** A third site joined a cluster with witnesses. Up to five ranges kept replicas in a, a and b, and witnesses in c and c. The loss of site a then stopped their writes, although `loss_tolerated` was true.

**Cause.** The planner took only single moves that lower the conflicts, and none does. `FailureTolerance` counted voters, but not the two replicas that a write needs.

**Fix.** A witness or further replica moves at equal cost if another move then lowers it (`PlacementModel.findEnablingTransfer`). That covers racks and five replicas too.
`loss_tolerated` needs two remaining replicas beside witnesses. `tolerated_failure_count` needs two, or a spare node for the second, so it is 1 on five nodes with witnesses.

**Rejected.** A higher weight for conflicts between view slots moves the replica first, which gives site c a majority meanwhile, and needs a third node there.

**Limit.** Each move needs a node that is none of the range's voters. Without one in a suitable site, the range stays as it is, and `status` says that the loss is not tolerated.

**Tests.** `WitnessReplanningTest.addedThirdSiteGetsAReplicaOfEveryRange` and `FailureToleranceTest`. `ReplicationIT` expected a tolerance of 2 on five nodes, and now expects 1.

**Cost.** One more move of a witness for each such range.
