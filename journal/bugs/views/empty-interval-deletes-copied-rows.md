# A scan could delete the rows of a view copy

**Found by** two independent model testers (storage, leads), by reading. It was reproduced on a real store, but not on a running node.

**How it showed.** A scan that began before a bulk write, and skipped over 1,024 deletions before the written keys, left none of the 600 written rows.

**Cause.** Such a scan records its empty interval as a range deletion in the write buffer. A peer copy puts its rows below the buffers, so that deletion hid them, and its flush removed them. Only the installation of a range store had a guard.

**Fix.** Invariant: no buffer that exists while records are added below it says that their keys are empty. `BufferedStore.addBelowBuffers` enforces it for both: it flushes a buffer that has such an interval, and the others refuse one.

**Test.** `ViewStoreFilesTest.scanThatPredatesABulkWriteDeletesNoneOfItsRows`.

**Cost.** One early flush, only if such an interval exists.
