# A partition refused its 10,001st delete by a clustering prefix

**Found by** a model review of public reports about other stores.

**How it showed.** `DELETE ... WHERE depot = ? AND order_id = ?` on a table that is also clustered by `line` was `Invalid` after 10,000 orders in 10 days. Before that, each delete rewrote all earlier ones, and each write decoded them.

**Cause.** One record, the partition's header, had all its range tombstones.

**Fix.** From entry format 8 on, a header takes 64. A further tombstone goes to the *page* of the bytes that both its bounds start with (`HeaderPages`). Those bytes start every key that it covers, so a write finds its tombstones by a point read for each
prefix length in use, which markers in the header list. Disjoint ranges fill a page with at most about 256. Pages are header records under longer keys, so scrubs, purges, backups and restores did not change.

| Other option | Why not |
| --- | --- |
| A row tombstone at the prefix's key | It serves no slice, and a delete of a part of the prefix would remove it |
| Disjoint fragments by their end key | Every write would need a seek, and a delete would split its neighbours |
| A higher limit | Each delete and write would get slower still |

**Cost.** A delete no longer replaces the tombstones that it covers in other pages; they expire after 10 days. Ranges that overlap without containing each other share a page, which keeps the limit.

**Tests.** `HeaderPagesTest`, `BatchApplierTest.refusesOverlappingRangeDeleteAboveTheTombstoneLimit`.
