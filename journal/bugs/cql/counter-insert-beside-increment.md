# A counter batch lost its INSERT

**Found by** an independent model tester (CQL scenarios).

**How it showed.** A batch that added 1 to a count of 500 and inserted 100 gave 501. In the other order it gave 101.

**Cause.** The increment ran first and took the batch's stamp. The insert tied with it, and the greater value won.

**Fix.** The coordinator puts a partition's increments after its other operations. A delete still beats the increments of its batch.

**Rejected.** Ordering them in apply would need a new feature version.

**Tests.** `CounterTest.addsTheIncrementsOfABatchToItsInsert`.

**Cost.** A sort of each counter partition's operations.
