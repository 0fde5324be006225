# Range stores for base data

## Problem

All base ranges of a node shared one RocksDB instance and its blob files. So a replica moved row by row, through the receiver's write buffer and compactions;
a moved range freed no blob file; and one checksum error kept the node down while it copied the whole store, 670 GB at the production size.

## Options

From an earlier microbenchmark with 51 ranges and rows of 400 B. Only the last was built.

| Layout | Flush of 450,000 rows, ms | Why not |
| --- | --- | --- |
| One store, and table files written for each move | 426 | Blob files, drops and damage stay node-wide |
| One store with partitioned table files | The same | RocksJava partitions only by whole bytes, and not in flushes |
| A column family for each range | 622 | Export omits RocksDB's blob files without an error, and a damaged manifest costs all |
| **An instance for each range** | 763 | |

An instance for every range would break a `512m` node with 1,024 replicas, and fixed spans of ranges cannot move by themselves. So only a range of 1 GiB gets one,
up to a count that follows from the memory. Its extraction from the shared store runs online, and is also the migration of all older formats. It rewrites the
values, because a hard-linked old blob file would bring the other ranges' bytes into each move. The row transfer stays, for small ranges and for changed rows.

## Copies

The source links its table files and pins its blob files. It reads no record, so the receiver checks everything: blocks, cells, digests and the change log.
Checking while the files arrive would save a second read, but needs a second implementation of the scrub. Rejected files are followed by a transfer of rows
from the same source, which checks them first and so finds its own damage. A copy resumes by whole files, and only at the same source.

## Damage

An exception from a read still restarts the node within its process, because dozens of callers cannot continue without their result. The first version then
copied the range before the start, and the whole store after the third range, and it joined as a new node if a range's manifest was damaged. Now the
store is *quarantined*: it stays in the catalog and out of the routing, while a thread copies what is readable. Leaving it routed would restart the node again,
since the listing of table ids seeks in every store. Fetching from a peer without that copy would be faster, but the peer may be damaged too.

## Measurements

`scripts/benchmark-restore`: three nodes on 24 of 32 AMD EPYC vCPUs, one disk, 4 shards, no views. The runs of a build are consecutive, on one load,
and not alternated. All data was in the page cache. `dd` with a sync wrote 1.7 GB/s, and 0.38 GB/s just after the machine's start.

| 1,000,000 rows of 6.4 KB, 8 ranges, `6g` | MB/s | CPU s/GB, all nodes | Without JIT compilation |
| --- | --- | --- | --- |
| Release 0.3.0, rows | 735, 812, 784 | 9.0, 7.8, 7.9 | 7.2, 6.4, 6.6 |
| Files | 1,460, 1,308, 1,399 | 5.9, 5.8, 5.6 | 4.6, 4.6, 4.5 |
| Files with TLS | 1,156, 1,151 | 9.0, 8.4 | 6.5, 6.7 |
| Files, one range of 200,000 rows, one shard, with `ReadBuffers` | 350 | 6.4 | 4.1 |
| Backup for each node, release 0.3.0 | 383, 538, 430 | 7.6, 3.8, 4.2 | |
| Backup for each node, range stores | 595, 552, 539 | 4.2, 3.4, 3.1 | |

We had expected 1 CPU second a GB, from a copy program with its own sockets. The profile is flat: the shared transport copies each byte eleven times and wakes
six threads for each chunk, the kernel's socket and page cache paths take about as much, and the check reads each cell by itself. The target of 1.5 needs a connection of its own, with direct buffers from
file to file. Chunks of 512 KiB instead of 256, and `ReadBuffers` against the malloc lock, follow from that profile and were not measured by themselves.

With 8,000,000 small rows in 16 ranges, `3g` and 7,500 updates/s, restores ran at 1.22, 1.26 and 1.27 million rows/s, with a p99 of 19, 15 and 12 ms and no failure.
That is 244 to 264 MB/s, about the rate at which the maintenance budget starts, so a restore of 6 s may measure that. The foreground threads made 1.34, 1.23 and 0.94 file reads for each update
and replica, cached rows included. A backup of those rows ran at 92 MB/s a node, or 3.8 million rows/s in all.

Runs with 32,000,000 small rows and with one range of 2,000,000 large ones reached their time limits without a result, the first while loading. On four busy cores, an extraction ran at 70 MB/s.

| One run each, one node on a busy machine | Result |
| --- | --- |
| `nilo` at 5,000 writes/s for 130 s, 150,000 rows, 64 range stores against the shared store | `base/` has 1,262 against 1,203 MiB, for about 970 MiB of rows |
| The same 10 s after `TRUNCATE` | 158 against 130 MiB. In a smaller run no blob file of cells remained, and five sixths of the rest were those of the change log |
| CPU time for each write in those runs | 172 against 119 µs. The second run was starved and batched more: its client also took 77 µs instead of 114. Side by side on the same cores, with 60,000 rows at 3,000 writes/s for 160 s: **225 against 215 µs** |
| `512m`, 1,024 replicas, `range_store_min_size: 64k` | 7 range stores, 522 MiB at the peak, exact answers |

## The six tests of the hour

[Later runs](restore-tests.md) supersede these, and the conclusion above about a connection.

| Test | Result |
| --- | --- |
| A range of 14 GB copies as fast as one of 1.4 GB | Not run at that size. On four shared cores, one of 2.4 GB took 6.2 to 6.6 CPU s a GB, and one of 0.2 GB 16 to 19 |
| CPU time for each row at 75 million rows | Not run |
| One machine receives a neighbour's 116 GB | Not run. One node received 34 GB in five restores, which took 28 s together. With TLS, no load, and three nodes on four shared cores, it received 45 GB in 26 restores: 359 s from the kills until healthy, at 5.7 to 12.8 CPU s a GB |
| 60 nodes: fan-out, an empty return, a peer that is down | `PlannerTest` and `PeerCopyTest`; not on processes |
| 6,000 blob files from small flushes | Not run. Flushes append, so a range has few files, but each flush is still a sorted run, and the check needs 256 KiB of page cache for each |
| The minimum rate, with the longest pauses | `MaintenanceBudgetTest`: a neighbour's share of 1,970 GB in under 55 minutes |
