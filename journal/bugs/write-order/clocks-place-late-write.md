# An overtaken write was placed by comparing different clocks

**Found by** independent model testers (order, history). The case of a batch was a known issue, for which [three remedies](../../design/reserved-ranks.md) had failed.

**How it showed.** A write that its client's next one had overtaken lost to another client's write that was acknowledged before its issue. That took a node with a fast clock, a `USING TIMESTAMP` in the near future, or a duplicate of the earlier write.

**Cause.** A late write lost to every stamp whose time was not before its overtake's. Those times came from coordinators, leaders and clients, and a duplicate renewed them.

**Fix.** Each record has an order index, which a late write or duplicate inherits from its overtake. A late write to one partition loses to exactly the writes after that index. A batch is never backdated. [The design](../../design/late-writes.md) has the rules, the rejected ones and the costs.

**Tests.** `LateWriteTest.lateWriteReplacesAWriteThatPrecedesItsOvertakeWhateverItsTime`, `TransactionOrderTest.overtakenBatchOfASlowCoordinatorReplacesAnAcknowledgedOneOrIsRefused`, `PipelinedHistoryTest`.

**Cost.** A late batch is `Invalid` if another client has written its cells in the 2 s before its issue, or since.
