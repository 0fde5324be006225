# A batch locks every row of a partition whose key is long

**Found by** an independent model tester (core).

**How it showed.** With a partition key of 200 bytes, reads and writes of other rows timed out while a batch was undecided.

**Cause.** `LockSet` cuts lock keys at 160 bytes from the start of the row key, which leaves no byte for the clustering key.

**Fix.** **Open.** No fix was tried. The limit should cover only the clustering key, which changes what an entry does.

**Test.** `LongKeyLockTest`, which is expected to fail.
