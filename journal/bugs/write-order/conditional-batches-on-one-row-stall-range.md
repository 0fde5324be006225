# Conditional batches on one row failed the reads of unrelated tables

**Found by** an independent model tester (core). Release 0.4.0 has it too.

**How it showed.** With 4,000 conditional batches in flight on one row, one was acknowledged in 30 s, and 29 base, view and index reads of another table failed.

**Cause.** A range admitted 8,192 intents, also on one row, whose conditional parts run one after the other. Each step of apply scans the partition's queue, so the range fell behind, and every view needs its proof.

**Fix.** From entry format 7 on, a part with conditions is postponed as `Overloaded` while 256 such parts overlap its rows. In one run of the same load on busy cores, 557 batches were acknowledged and no read failed. With 64 in flight, none was refused.

**Cost.** Beyond 256 batches on one row, the excess gets `Overloaded` after the coordinator's retries. Most admitted batches of that load still failed. Batches on different rows of one partition keep the old limit, and its scans.

**Test.** `TransactionTest.rowAdmitsALimitedNumberOfPartsWithConditions` failed before.
