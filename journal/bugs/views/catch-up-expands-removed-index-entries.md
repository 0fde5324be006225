# One delete of rows with indexed sets exhausted the heap of all nodes

**Found by** an independent model tester (views).

**How it showed.** One `DELETE` of 170 rows, each with a key of 450 bytes and an indexed set of 4,000 integers, stopped all three nodes, and again at each start.

**Cause.** The change log holds only the term hash of a removed index entry, and apply charges it so. A catch-up expanded all 680,000 of one log entry into keys of
500 bytes, and sent them as one chunk. It tested its limits only between log entries.

**Fix.** `PendingRows` keeps term hashes, and counts them at the size of their keys. A chunk takes the removed keys of as many rows as fit, and the scan
pauses until the rest is below the limit. A chunk's size includes an overhead for each mutation, because entries with short keys are mostly that.

The other expansions of entries, in copies, scrubs and live deltas, take one row at a time, which has at most 4,096 entries of 1 KiB in each index.

**Test.** `IndexCatchUpTest`, whose first chunk had 14 MB.

**Cost.** A removed entry's key is derived twice.
