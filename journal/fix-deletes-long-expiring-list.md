# `compare --fix` deleted a list with over 10,000 distinct expiries

**Found by.** An independent model tester (transfer).

**How it showed.** The fix exited 1, and the target went from 10,099 elements to none.

**Cause.** Each expiry takes one statement, and list elements with one write time must share a batch. The fix gave all elements one write time, so it sent its delete alone, and then a batch above the limit.

**Fix.** Each 5,000 elements get their own write time, so the list can span batches, and a retry stores no element twice.

**Rejected, and what remains.** Such a fix is not atomic: an interruption leaves part of the list until the next `compare --fix`. Rounding expiries would change TTLs and only raise the limit, so it was not tried. `import --keep-writetime` also fails on a list with over 10,000 runs of expiries under one write time, but deletes nothing.

**Test.** `FailedRequestIT.fixRetriesAListWithMoreExpiriesThanABatchHasStatements`. `fixOfALongListIsCompleteAfterItsFirstRequest` and `importsAListWithMoreExpiriesThanABatchHasStatements` are expected to fail.

**Cost.** The write time of a fix rises by one microsecond for each 5,000 elements.
