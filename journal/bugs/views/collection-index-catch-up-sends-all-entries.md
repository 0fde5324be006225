# The build of an index on a set did not end under writes

**Found by** an independent model tester (views).

**How it showed.** With 300 sets of 2,000 elements and 200 additions a second, `CREATE INDEX` was unfinished after 100 s and 21 million entries.

**Cause.** A catch-up knew only that a row had gained some entry, and sent all of them. More rows changed during one chunk than it held.

**Fix.** The change log already has the hash of each inserted entry, as its digest delta. `PendingRows` keeps those, and a chunk has only the row's current entries with such a hash.
Any other entry has existed since the cursor, so the subscriber holds it. A row that has gained over 1,024 entries, or exceeds the reader's memory, is still sent whole.

**Rejected.** Logging the term hash of each inserted entry, which changes a format and the charges of apply.

**Test.** `CollectionIndexCatchUpTest`.

**Cost.** The source still derives all entries of a changed row, as apply does.
