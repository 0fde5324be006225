# Images of large rows exhausted the heap when they were written, read, trimmed or archived

**Found by** independent model testers (stress, backup), with four scripts.

**How it showed.** On `512m` nodes: small updates of a map of 14 MB stopped the nodes of a table with a stream, and a node with a continuous backup. A read of one
small column of such a stream stopped two nodes. An idle node exceeded its `memory`, and once exited.

**Cause.** An image holds the old and the new large values, so a record has up to 32 MiB. Each user copied it three to five times, and no account counted any copy.

**Fix.** The rule is that a record is copied at most once by each user, who first learns its size from the store (`StoreIterator.getValueLength`) and reserves it.

| User | Copies before | Now |
| --- | --- | --- |
| Apply | The writer, its exact array, the write buffer | One array of the exact size, which the write buffer adopts. A write above 20 MiB and the buffer's size keeps its permit until RocksDB has it |
| Flush | Three | None: a large record is stored without a pack, as formats 1 and 2 stored all |
| Trimming, finding a log's end, scrubs, the search for unarchived parts | Two or three of each record | None: they read a prefix (`StoredPack`). A shard trims one replica at a time, because RocksDB still loads the record |
| Stream read | Three, and each value | One, in the read's account and under a large entry permit. Only selected values are copied |
| Archive | Four or five, in four tasks | The record and the file, reserved in `BACKUP_READERS` |
| Search for a restored time | Whole segments and entries | One segment, reserved there too. An entry keeps only its keys |
| Snapshot | One for each transfer, and a doubled buffer | Reserved in `TRANSFERRED_IMAGES`, which admits one at a time on a small node |

**Rejected.** Charging all copies to `ApplyBudget`, which would refuse statements within the documented limits. Dividing an image among records, which 0.4.0 could not read after a rollback.

**Tests.** `LargeImageTest`, `LargeChangeReadTest`, `BackupMemoryTest.archiveReservesMemoryForALargeImage`, `MaximaIT`.

**Cost.** An oversized write waits for its copy to RocksDB's memtable. Reads of large changes and large entries wait for each other.
