# Overtakes were decided for each cell

**Found by** independent model testers (order, history).

**How it showed.** With equal clocks, a late write replaced half of another client's write or batch; the stock Python driver mixed two batches in 5 of 1,426 groups without a fault. A late write also restored a row that was deleted after its client's next write.

**Cause.** Only a later write to the same cell counted as an overtake, and each cell then decided by its last stamp. An earlier write of the client that was not overtaken itself could stand between the two.

**Fix.** Any later write of the client to the same row overtakes. A late write is refused if both an earlier write of its client and another client's have followed its overtake. A batch inherits what its client's earlier batches follow. [The design](../../design/late-writes.md) has the rules, the rejected ones and the costs.

**Tests.** `LateWriteTest.lateWriteDoesNotRestoreARowThatWasDeletedAfterItsOvertakeInOtherCells`, `lateWriteIsRefusedIfItsClientsEarlierWriteHasReplacedHalfOfAnotherClients` and `lateBatchIsRefusedIfItsClientsEarlierBatchesFollowAnotherClient`.

**Cost.** One client's batches that share only some rows wait for each other's decisions.
