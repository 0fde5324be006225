# A schema change gives a row another Kafka key

**Found by** an independent model tester (clients).

**How it shows.** After `RENAME` of a key column, or `ALTER TYPE ADD` on a clustering column's type, 20 rows had 40 keys. On four partitions, 16 and 12 of them had changes in two, so those are unordered, and compaction keeps the old key.

**Cause.** A key is a struct with the current names and fields, and Kafka hashes its bytes.

**Fix.** `KeyLayout` keeps the first name of each key field, by its position, in every offset. A field that is added later is only in the keys that have a value for it, so a key depends only on the row.
The tester's script then showed 20 keys, and no row in two partitions.

**Rejected.** A key without names would change the key of every existing topic.

**Test.** `ConnectorIT.aRowKeepsItsKeyWhenAKeyColumnIsRenamed` and `aRowKeepsItsKeyWhenItsColumnAndTypeAreAlteredWhileTheWorkerIsDown`, `KeyLayoutTest`.

**Cost.** One offset entry for each key field. After a rename, a record's key has other names than the `key` in its value.

## Limits

The offset is the connector's only state. Without a layout in it, keys get the current names: after a reset of the offsets, after a crash before the first commit, and with an offset of 0.4.0. Only in the last case can the task know, and it logs a warning.

The plugin of 0.4.0 uses the current names, and commits offsets without the layout. A return to it after a rename therefore changes all keys, and a second upgrade does not restore them.
`KeyLayoutTest.renamedKeySurvivesARollbackOfThePlugin` is expected to fail; it supplies such an offset, and does not run that plugin. No fix was tried: the released plugin cannot change, and its records already have the other keys.

## Conditions of the open cases

- **A row gets another Kafka key, so its changes can be out of order, and compaction keeps the old one.** A key column or its type that is altered before the connector has committed an offset with this release, before its offsets are reset, or before a return to the plugin of 0.4.0. A second upgrade does not restore the keys.
