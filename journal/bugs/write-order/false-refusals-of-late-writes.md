# A late batch was refused for a write that had preceded it

**Found by** a model's review of the rules for late writes.

**How it showed.** Three sessions took turns on four rows, and each pipelined eight batches. Up to 44% were `Invalid`, although no two sessions ever wrote at the same time. Half of the batches of one session with 300 threads timed out
while two other sessions contended for other rows.

**Cause.** The only lower bound of a write's issue was its timestamp less 2 s. And the rank reservations had one time for the whole cluster, so any client's conflict made every contended batch wait for its predecessors.

**Fix.** Before a write is refused or waits, its coordinator asks all nodes when its client's later writes first arrived. The reservations keep a time for each writer. [The design](../../design/late-writes.md#asking-all-nodes) has the argument, the numbers and the rejected options.

**Tests.** `TransactionOrderTest.overtakenBatchReplacesWhatWasAcknowledgedJustBeforeItsIssue`, which was expected to fail; `LateBatchTest`; `ArrivalBoundTest`; `LateWriteTest.overlappingBatchesDoNotAwaitEachOthersDecisionsBesideAForeignWriteThatTheyDoNotRace`.

**Cost.** A round of queries to all nodes, of which a coordinator runs one at a time, and only for contended or late writes that follow another client's. The batch keeps its locks meanwhile, for up to 0.8 s if a node has just fallen silent.

## Turns without a pause

**How it showed.** Without a pause between the turns, 4 to 8% of the batches were still `Invalid`. In those refusals, the other session's batch had been applied about 3 ms before the late batch's timestamp, and the bound was about 5 ms before it.

**Cause.** The bound is early by a round trip between the nodes, and a foreign batch counted from the apply of its part, which only its acknowledgement follows.

**Fix.** A batch commits only once all that precede it have their intents (T6), so it follows nothing that arrives after its decision. The coordinator's time at the decision goes into each part's record, and `ForeignWrites` uses it.
That is two log entries before the apply, a margin that grows with load and distance as the bound's error does.

The stock Java driver ran on three nodes that shared four cores of a busy machine. Three sessions took turns of eight batches on 2 of 4 rows. Each figure is one run of 6 to 20 s.

| Workload | Refused before | After |
| --- | --- | --- |
| Pipelined | 69 of 1,072; 57 of 1,240 | 10 of 1,528; 8 of 1,168 |
| The same on cold nodes | 87 of 1,128; 91 of 1,128 | 22 of 1,728; 6 of 928 |
| Eight threads that await their batches | 81 of 1,512; 51 of 1,416 | 5 of 1,728; 8 of 1,440 |
| Pipelined, half of them single writes | 41 of 1,632 | 11 of 1,496; 17 of 1,424 |
| The sessions at once, on 2 of 8 rows: the race itself | 254 of 2,155 | 227 of 2,315; 244 of 2,184 |

**Tests.** `LateWriteTest.lateBatchReplacesAnAcknowledgedBatchThatWasAppliedWithinTheErrorOfItsIssueBound`. With the batch's start in place of its decision, `PipelinedHistoryTest` finds a history without a serial order.

**Cost.** Eight bytes in each commit entry, and two or three in each part's record.

**What remains.** A foreign write to one partition, and a condition, still count from their apply. In 24 refusals of 5,824 further batches, the bound was 5 to 17 ms before the timestamp, and so still before the other batch's decision.

**Rejected by reasoning:** counting a batch's arrival from the end of its prepares. `ArrivalLog` keeps a writer's least latency of 10 s, so one single write would cancel the gain.
