# A restored time lacked a column that was dropped later

**Found by** an independent model tester (backup).

**How it showed.** With batches in flight, an `ALTER TABLE ... DROP` 20 ms after the restored time removed the column from the restore. An unrelated `TRUNCATE` could come with it.

**Cause.** The cut took every schema of the next 250 ms that changed a selected table, in case it added a column.

**Fix.** `SchemaSelector` takes a later version only if a selected row needs it: the row is in a new table, has a cell of a new column, or follows a drop whose cluster time precedes its transaction. Such a version was sent before that row's write, like all earlier ones. Records do not show whether a value uses a new field of a type. So a cell of that type takes the version, and the time is refused if that would remove a table or column.

**Rejected.** Adding only the new columns to the old schema gives a schema that never existed, and needs their types and views too.

**Test.** `StalledBatchRestoreTest.keepsColumnThatIsDroppedJustAfterRestoredTime`, `CutSelectorTest`.
