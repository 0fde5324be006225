# A restored time had a range delete of four seconds later

**Found by** an independent model tester (backup).

**How it showed.** Batches with a range delete were stalled at the restored time. A later delete of other rows of their partitions passed them, and the restore lacked 2 to 5 of 300 rows.

**Cause.** Every range delete rewrites its partition's header, and the cut took a shared record for a dependence.

**Fix.** A header links no entries. The replay rebuilds it from its state at the restored time and the tombstones that the selected entries add and remove. It needs no new image, so it also works for the archives of 0.4.0.

**Rejected.** Keeping the last header as it is would leave the later tombstone, which hides rows that are imported with their old write times.

**Test.** `StalledBatchRestoreTest.omitsRowsAndTombstoneOfLaterDeleteInPartitionOfStalledRangeDelete`.

**Cost.** The replay reads the segments after the restored time twice.
