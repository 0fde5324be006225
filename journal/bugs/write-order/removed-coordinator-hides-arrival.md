# A removed coordinator let a late batch replace its client's later write

**Found by** the cluster simulation: `scripts/simulate --scenario mixed_layouts --seed 9600943 --workload pipelines` at 2124bcc3.

**How it showed.** A client with the jar issued a batch and then a second one. The second took effect, another client wrote one of its cells, and the first then replaced that cell. No serial order gives this.

**Cause.** The second batch went through a node that had been removed in its absence, and had not learnt that in the second since its restart. The first batch's coordinator
[asked all members](../../design/late-writes.md#asking-all-nodes) for the client's first arrival. None had seen it, so the other client's write seemed to precede the issue.

**Fix.** Invariant: a node vouches only for the time since a non-member could last coordinate a write. `ArrivalSurveyor` shortens the retention that it reports when a member leaves, and while a non-member is connected.

**Test.** `LateBatchTest.isRefusedIfTheCoordinatorOfItsOvertakeHasBeenRemoved` covers a member that leaves. The seed passes with the fix, but its trace then differs. No test has a removed node that returns.

**Cost.** For a few seconds after a node joins or leaves, a late write has the 2 s tolerance that it has while a node is down.
