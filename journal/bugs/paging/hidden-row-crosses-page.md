# A paged `IN` repeated a row that a TTL hid while it crossed a page's end

**Found by** an independent model tester of the core.

**How it showed.** In a view with `hold IS NULL`, page 1 returned a row. The row then got a `hold` with a TTL, and moved to an unread partition. Page 2 followed after 10 s, and the hold ended.
Page 3 returned the row again, in 24 of 24 reads. A row that had expired but was still stored did the same.

**Cause.** The [proofs between two cuts](row-moving-between-partitions.md#across-pages) share the list of removed rows. The log of key changes saw stored rows, and the comparison saw visible ones.
A stored row changes between visible and hidden without a key change, so each proof could miss its half of the crossing.

**Fix.** All proofs concern stored rows. The digest and the comparison of a cut select `STORED_KEY`, which includes the hidden ones (`PartitionDigester`). The tester's 24 reads and controls were then right, or told to start again.

**Test.** `CutPagingTest.doesNotRepeatARowThatWasHiddenWhileItCrossed`, whose two cases failed before.

**Cost.** A hidden row that crosses now always counts, even if it never becomes visible.
