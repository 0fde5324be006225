# A trial of the upgrade, tablets and scans by token ranges

An independent model tester, who wrote none of the code, ran these cases at fbe623593 on real processes with `memory: 512m`. Each ran once, on 14 shared cores of a busy machine.
**The upgrade and tablets gave no loss or wrong answer. Scans by token ranges can be wrong without a warning after a fault.** Scattered damage in a tablet file stopped a node, which is fixed.

## The upgrade from 0.5.0

Four nodes held 450,000 `small` rows, 0.3 to 0.9 GB of base and view rows each. `bench --serial-reads` sent 3,000 writes/s with uniform keys for 476 s.
They were upgraded rack by rack, rolled back, upgraded again and finalized. In the last two passes one node was killed instead of stopped.

| Promise | Record |
| --- | --- |
| 0.5.0 opens the files of the new build | At the rollback, every table file was newer than the start of the upgrade, and the new build had run on all nodes for 35 s. Its dry-run repair of 1.8 GiB found no drift |
| Answers stay right, and no acknowledged write is lost | No violation in 183,199 reads, or in the final check of 507,067 rows. No drift after `--finalize` |
| The cluster serves | Of 1.43 million writes, 8,674 got `Overloaded` and 380 had an unknown outcome |

`scripts/test-upgrade` itself was not run.

## Tablets

Three nodes held 750,000 `small` rows, 0.8 to 1.2 GB each. That is about twice their memory, and six to nine times their memory for rows. One node was on a tmpfs. Runs are extents of `tablets-N`, and have no files of their own.
`bench` sent 2,000 writes/s for 645 s, and found no violation in 155,128 reads or in its final check. A second client compared three tables and four views with a model of its own. Cases with * ran after the load had ended.

| Promise | Case | Result |
| --- | --- | --- |
| A crash loses no acknowledged write | Three kills of one node, and three of all; one of each while the merge thread was seen writing | Held |
| Deleted rows stay deleted, and views equal their table | Range deletes and `TRUNCATE` while a node was down; `DROP`, more deletes and a view build beside its catch-up; then a kill | Held |
| A full disk stops no node | No free byte on one node, with range deletes and a kill meanwhile | Held |
| Damage is replaced by itself | 20 flipped bits in an open base file, and in another node's view file | **The second node stopped;** see below |
| | Half of a base file cut off, and the view file deleted; flipped bits in the table files with a view store's descriptors* | Held |
| An old or empty disk catches up | An old copy from before a `TRUNCATE`; an empty disk, killed again 8 s after its start; an empty disk beside a RocksDB node with range stores* | Held |
| A restore is whole | A small table with its views; 799,371 rows with a kill during the restore* | Equal to the model; equal exports |

### Scattered damage stopped a node

A salvage checked only the extent that a read had found damaged, so each further one cost a restart. The sixth stopped the node with `check the disk`, 17 s after the first, and the repair waited for it.
A salvage could also read another damaged extent, and then replaced the whole store.

Now a second failure within an hour checks all extents, as it does with the table files of views (`SalvageHistory`). The same damage then took two restarts, in a view store and in a base store*.
`TabletStoreTest.replacesTheDamagedBlocksOfManyExtents` failed before, because the store was set aside. The check reads the whole store while the node is down: about 2 s for 0.5 GB.

### Open, before tablets become the default

- **A base store that is salvaged by a copy returns to RocksDB,** without a log message, although the manual says "for good". It happened in both such salvages.
- After such a copy, a node logged for some ranges that "no other replica can replace" its rows. In one case both peers were intact and running. It recovered within seconds.
- Not tried: power losses, most disks full, large cells, and a store of more than one file of 1 GiB.

## Scans by token ranges

Four nodes had a view of 600 rows that moved continually between 200 partitions. Each Python session sent a `CLIENT_ID` of its own. The promise is that a scan is exact or has the warning.

| Scans | Exact | Exact, warned | Wrong, warned | **Wrong, silent** |
| --- | --- | --- | --- | --- |
| One client, or the first job of four; shuffled, concurrent, paged, three forms of bounds | 21 | | | |
| Repeated jobs of four clients | 1 | 7 | | |
| With `LIMIT`, reached or not | 4 | 4 | | |
| Overlapping: distinct clients, shuffled | | 21 | 15 | |
| Overlapping: one client, in ring order | 36 | | | |
| Overlapping: one client, shuffled | 18 | | | **6** |
| At `SERIAL` | | | 2 | |
| Across a kill and restart; after it | | 24 | 8 | |
| With a node paused during the first range | 8 | | 8 | |
| The four scans that followed each of those | 32 | | | **32** |

The six are the known case of statements that complete the ring of the same client's other scan. Two concurrent jobs of one session suffice for it.

### A missed statement shifts all later scans

To reproduce it, pause the node that has the scan's `ScanTable` during the first range, for longer than the timeout of 500 ms. That statement has the warning, and the table never learns of it.
The first range of the next scan completes the ring, so its second takes a new cut, without a warning. Each following scan repeats that, on a healthy cluster, as long as it starts before the cut expires.

A restart of that node in the middle of a scan shifts the boundary too. The warning covers ten minutes, but the shift remains. That case was reproduced only in memory.
`TokenRangeScanTest` has an expected failure for each.

| Possible fix | Drawback |
| --- | --- |
| The coordinator reports a missed statement until the table answers | It covers no restart, and the shift outlasts the warning |
| Also keep the warning until the scan has been idle for ten minutes, and then reset its sums | After any restart, a client that scans more often has the warning for ever, although its scans may be exact |

Neither was built.
