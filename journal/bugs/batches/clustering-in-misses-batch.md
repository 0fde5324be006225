# A read with a clustering IN missed a batch that was already seen

**Found by** an independent model tester (transactions).

**How it showed.** After a read had seen a logged batch in one partition, 261 of 545 reads with `stop IN (1, 3)` returned the old row in another.

**Cause.** Each key range of the list is a request. Only the first waited for intents, and only for those on its own keys. The others read its snapshot.

**Fix.** A request that retains its snapshot for other keys also waits for the recent intents of the whole partition, for up to about 0.5 s, and checks the
passed parts on all of it. The snapshot keeps the locks of the intents that remain. A later request that meets one is refused, which restarts the page.

**Rejected.** Waiting for all intents of the partition would let a stalled batch block the reads of other rows. Sending all key ranges in the first request
needs a new message, and so would not protect a cluster during its upgrade.

**Tests.** `RetainedPartitionReadTest`. The simulation's transaction workload now reads two stops from one snapshot.

**Cost.** Such a read waits for batches on other rows of its partition. A [later fix](in-read-beside-batch.md) removed that.
