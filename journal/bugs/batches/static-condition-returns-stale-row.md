# A failed static condition returned an outdated first row

**Found by** an independent model tester (transactions), from the code.

**How it showed.** In a scripted history, one partition showed a batch. A later batch, whose condition on static cells failed in the other partition, returned that partition's first row without it.

**Cause.** Such a result has the first live row, but the write locked only the static cells, so it was tested before earlier parts in other rows.

**Fix.** From feature version 7, a write whose conditions name only static cells locks its partition.

**Test.** `TransactionTest.failedStaticConditionReturnsAFirstRowWithTheEarlierTransactions`.

**Cost.** Such a write waits for every earlier batch of its partition, also a stalled one. A stalled batch with such conditions delays all writes of the partition, as it did the reads already.
