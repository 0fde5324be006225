# A late batch was refused for a write that had preceded it

**Found by** a model's review of the rules for late writes.

**How it showed.** Three sessions took turns on four rows, and each pipelined eight batches. Up to 44% were `Invalid`, although no two sessions ever wrote at the same time. Half of the batches of one session with 300 threads timed out
while two other sessions contended for other rows.

**Cause.** The only lower bound of a write's issue was its timestamp less 2 s. And the rank reservations had one time for the whole cluster, so any client's conflict made every contended batch wait for its predecessors.

**Fix.** Before a write is refused or waits, its coordinator asks all nodes when its client's later writes first arrived. The reservations keep a time for each writer. [The design](../../design/late-writes.md#asking-all-nodes) has the argument, the numbers and the rejected options.

**Tests.** `TransactionOrderTest.overtakenBatchReplacesWhatWasAcknowledgedJustBeforeItsIssue`, which was expected to fail; `LateBatchTest`; `ArrivalBoundTest`; `LateWriteTest.overlappingBatchesDoNotAwaitEachOthersDecisionsBesideAForeignWriteThatTheyDoNotRace`.

**Cost.** A round of queries to all nodes, of which a coordinator runs one at a time, and only for contended or late writes that follow another client's. The batch keeps its locks meanwhile, for up to 0.8 s if a node has just fallen silent.
