# Any client's condition let a late batch replace its client's later write

**Found by** independent model testers (order, history).

**How it showed.** A client sent a logged batch and then an `UPDATE` of one of its cells, which arrived first. Another client tested a condition on a row of the batch, or
anywhere in a busy range. The batch then replaced the update. A speculative execution, or a batch of an ordered session that had timed out, did the same after the update was acknowledged.

**Cause.** A late batch was backdated. If a condition forbade that, it took effect at its rank and won every cell, instead of being refused. An evicted condition counted for its whole range.

**Fix.** A batch never overrides its client, and is refused if a condition may have read its cells since its issue. Evicted conditions count by partition. [The design](../../design/late-writes.md) has the rules, the rejected ones and the costs.

**Tests.** `TransactionOrderTest.overtakenBatchIsRefusedAfterAConditionThatHasNotSeenIt`, which replaces a test that asserted the wrong answer; `LateWriteTest.lateBatchIgnoresAnEvictedConditionOfAnotherPartition`; `PipelinedHistoryTest`.

**Cost.** Such a batch is `Invalid`.
