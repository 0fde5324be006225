# A repair missed damage that the node had cached

**Found by** [a trial on real processes](../../design/resident-store-trial.md), also in 0.5.0. A flipped bit in a table file, or a deleted file, passed `repair`. The node's next start then failed on it.

**Cause.** A scrub is a scan. `setFillCache(false)` keeps it from adding blocks to RocksDB's cache, and not from using them. It also never reads an index or a footer again, and it reads a deleted file through its open descriptor.

| Option | Verdict |
| --- | --- |
| Empty the block cache before a scrub | Not built. It would miss indexes and deleted files, and slow the clients' reads |
| `RocksDB.verifyChecksum` | Not built. It is one call for the whole store, which cannot be paced or cancelled |
| **Open each table file by its name, and verify it** | `FileCheck`. Blob and tablet files are checked for their names, and the indexes of tablets are read again |

`FileScrub` runs it beside each phase of a repair of all ranges, on the maintenance budget. A repair of some ranges skips it. **The price** is a second, sequential read of the table files, which was not timed. The page cache can still hide a bad sector.

`FileCheckTest` shows that a bulk scan passes the damage and the check finds it. `TabletStoreTest` covers the repair. A first test on a cluster with RocksDB failed by chance, because a compaction replaced the chosen file before it was damaged.
