# A read with a clustering `IN` waits for other rows, or is refused

**Found by** an independent model tester (answers).

**How it showed.** Beside conditional batches on other rows, its median rose from 8 to 400 ms. Beside another table's TTLs, its p90 rose from 10 to 220 ms. With a frozen coordinator of batches on its rows, 1 to 3% of such reads were `Unavailable`. Release 0.4.0 did none of this, but could miss a batch.

**Cause.** The first request does not name the later keys. So it waits briefly for the whole partition and for any expiry of the range, and a later request that meets a lock restarts the page without a wait.

**Fix.** **Open.** No fix was tried. The first request should name all keys of the `IN`.

**Test.** `RetainedPartitionReadTest.stalledBatchDoesNotDelayTheReadOfAnotherRow`, which is expected to fail. The refusal has no such test.
