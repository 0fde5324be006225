# A repeated request for a page was told to start again

**Found by** an independent model tester (paging), in the code. A simulated cluster then showed it.

**How it showed.** A page succeeded, a row crossed its boundary, and the same paging state came again, as from a driver's retry or speculative execution. The answer was `Invalid`.

**Cause.** The first request had released the previous page's snapshot.

**Fix.** A released snapshot that a paging state names stays until its timeout. It is the first to be evicted, and is closed instead of copied at a flush.

**Test.** `PageBoundaryTest.repeatedRequestForAPageSucceedsAfterACrossing`.

**Cost.** Up to 1,024 more open snapshots for each shard, within the existing limit. Beyond that, or after a flush, the repetition is still refused.
