# A large range got no directory while the others were small

**Found by** an independent model tester (storage).

**How it showed.** A range with 2.5 times `range_store_min_size` stayed in the shared store, beside 15 empty ones.

**Cause.** To save seeks, no range was measured until the mean range had a quarter of that size.

**Fix.** Below that mean, the ranges are measured every 30 s.

**Test.** `SkewedRangeExtractionTest`.

**Cost.** One seek for each table and shared range every 30 s, once the shared store has `range_store_min_size`.
