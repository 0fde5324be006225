# An incremental snapshot read rows of a dropped table

**Found by** the simulation: `scripts/simulate --scenario network --seed 4 --workload totals` at 8dd7e71e9.

**How it showed.** "The resident store has a wrong value in a snapshot", in `SnapshotChunker.readChangedRows`. The key was a partial row of an aggregate view that had been dropped 20 ms before.

**Cause.** `RangeScan` narrows its snapshot to the tables of the schema. An incremental or resumed snapshot reads each row that the change log names, and that includes rows of dropped tables.
A read outside the narrowed keys is undefined:

- The memory layer has discarded the unflushed writes of those keys, and returns the tier's old version, unless a range deletion hides it. A drop writes none for a table that is empty by then.
- A tablet snapshot throws an `IllegalArgumentException` if the read reaches it (from the code; not run).

The store and the simulation's mirror were both right. Release 0.5.0 has the same read.

**Effect.** No query could see the old version: the receiver checks no digest of a dropped table, and deletes the rows of such tables with the last chunk. One in the last chunk itself could stay on its disk.

**Wrong guess.** The recent changes of the store (deferred rows, bypasses, row replacement) were suspected. They only changed the seed's schedule.

## Fix

`RangeScan.readRecord` returns null for a key of a dropped table, so the snapshot sends a deletion, as it did whenever the read found nothing. `ChangedRows` of backups already skipped such keys.
Omitting the deletion would save a few bytes, but would change the failing seed's schedule, and so its value as a check. With the fix alone, the seed passes at 8dd7e71e9.

**Test.** `SnapshotChunkerTest.sendsNoOldVersionOfARowOfADroppedTable` fails with the same message without the fix. Its first version deleted a base row, and passed without the fix: the table's digest was not zero, so the drop wrote a range deletion.
