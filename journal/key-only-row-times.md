# A copy lost the write time and the TTL of a row that has only a key

**Found by.** An independent model tester (backup). The lost TTL was a documented limit.

**How it showed.** The steps for undoing a `TRUNCATE` kept 1 of 10 rows, with exit code 0, because the backup held an older
partition delete. An expiring row without values became permanent.

**Cause.** CQL could not select the marker of an `INSERT`. The import wrote it with timestamp 1, which loses to every tombstone,
and guessed its TTL.

**Fix.** The selectors `marker_writetime()`, `marker_ttl()` and `row_ttl()`, and a file column for each. A plain export stops at a
row with a TTL.

**Rejected, and what remains.** Reading the rows back after the import would only report the loss, after the table is dropped.
Cassandra has no such selector, so its markers are still estimated, as are those of a file from 0.2.0.

**Test.** `TransferTimesIT.rowWithOnlyAKeyBeatsOnlyEarlierDeletes`, `keepsTheTtlOfTheRowItself` and
`plainExportStopsAtARowWhoseTtlWouldChange`; `KeyOnlyRowTtlIT`.

**Cost.** Three CQL functions. Files have more columns, which 0.2.0 reads only with `--ignore-extra-columns`. They count towards
the 1,024 columns of a result.
