# Shapes other than `nilo`

## Problem

All tuning had used one schema, so a slow path for another key type, row size or driver would have gone unseen.
`bench-shapes` [changes one property at a time](../../docs/benchmark.md#other-shapes).

Every run here had three nodes with `2g` and their data in tmpfs, on a machine shared with other work at load averages from
30 to 120. Rates and latencies say little, and CPU per operation varies by a factor of two between runs.

```sh
scripts/benchmark-shapes --nodes 3 --memory 2g --directory /dev/shm --server-cpus 16-21 --client-cpus 22-29
```

## Server CPU per operation, µs

One run each. The columns differ in load more than in code, so compare within a column.

| Shape | First run, load 115 | After the read changes, load 50 (JIT part) | What the profile shows |
| --- | --- | --- | --- |
| `reference` | 164 | 98 (2) | |
| `rows-100b` | 208 | 89 (17) | |
| `uuid-keys`, `text-keys`, `clustered` | 120, 101, 130 | 82, 90, 104 (5, 2, 5) | |
| `one-view`, `eight-views` | 100, 266 | 62, 152 (1, 1) | Inserts into the view store's buffer, and deriving each view's row |
| `hot-row` | 44 | 37 (0) | |
| `unprepared` | 281 | 150 (46) | Parsing 6.5%, planning 2% |
| `node-driver`, `tls` | 90, 210 | 104, 96 (not measured, 4) | TLS is about 12% |
| `wide-rows` | 291 | **310** (32) | Each update decodes, encodes and hashes all 100 cells |
| `rows-100kb` | 1,034 | 914 (81) | A write carries 17 KB, and a move 100 KB |
| `one-in-flight` | 1,718 | **1,793** (34) | Flat: wake-ups, system calls and cold caches. p50 is 1.3 ms |
| `row-reads` | | 46 (4) | |
| `pages-120`, `pages-500`, per row | 4.35, 3.32 | **2.61, 1.38** (0.34, 0.05) | Reading the rows is 36 to 50%; the rest is the request and the socket |

The first run's reference looked slower than the shapes after it. A profile of a similar cluster showed its compilers at 43% of
the CPU a minute after the start, so the command now prints their part. A foreign write during a run made each check fail: the page check,
the final scan and the Node script's.

## Reads

A read cleared a result buffer of up to 64 KiB even for one row, grew it for a depot page, and allocated each stored value.
`RowReader` alone, in one thread on 200,000 rows of 342 bytes, the versions side by side; µs, median (range):

| Rows, and where they are | Before, 6 runs | Reused buffer, values read in place, 6 runs | Also a prefetch (kept), 3 runs |
| --- | --- | --- | --- |
| 1, write buffer | 11 (9.7-14.5) | 5.8 (4.8-6.9) | 5.4 (5.4-5.6) |
| 1, table file | 15 (12-17) | 10 (7.1-11.7) | 11 (9.1-11.4) |
| 120, write buffer | 96 (80-108) | 100 (96-108) | 74 (58-83) |
| 120, table file | 109 (75-146) | 89 (60-96) | 91 (87-95) |
| 500, write buffer | 367 (293-450) | 383 (317-412) | 231 (181-233) |
| 500, table file | 303 (287-443) | 236 (188-330) | 339 (222-353) |

We expected reading in place to gain most in the write buffer, where it removes a copy. It gained nothing: the copy had
loaded a value's cache lines together, and the parser misses them one by one. Loading the lines of 48 versions first fixed
that. The prefetch does not touch table files, so the last two columns of those rows differ only by noise.

On a cluster the gain is within the noise. Three alternating runs, µs without the JIT part:

| | Before | After |
| --- | --- | --- |
| `row-reads` | 48, 48, 46 | 41, 47, 32 |
| `pages-120` | 262, 287, 306 | 252, 265, 290 |
| `pages-500` | 1,563, 1,133, 762 | 801, 919, 878 |

**1 µs a row is missed** for whole requests, although the reader takes 0.5 to 0.8. These pages also come from the write
buffer, because the table is younger than a minute, and the server is not saturated, so most requests wake a thread.

## Wide rows

Encoding compared each cell's stamp with the 32 before it. A filter of 1,024 bits, which only records with over 12 stamps
get, cut that from 6.9% to 3.4% of the server's CPU (one profile each). The rest is proportional to the row. To avoid it,
apply would have to patch encoded records and keep a hash for each cell, which changes the digests; that was not tried.
A later profile of apply alone, with 100 cells and two views, found no single cause either. Of its time, a third derives
view rows, 22% encodes the row, 17% decodes it and 9% hashes.

## Deleted rows, schema changes and large collections

Three nodes with `2g` and 64 ranges shared two busy CPUs with a Python client that sent one request at a time. Three
alternating runs; ms, median (range). CPU is that of all nodes without their compilers, on code that was barely warm.

| Request | Latency before | After | CPU before | After |
| --- | --- | --- | --- | --- |
| One more delete, then `LIMIT 1` behind 200,000 deleted rows | 56 (55-63) | 18 (16-20) | 52 (51-54) | 13 (13-14) |
| `ALTER TABLE` among 200 tables | 410 (401-502) | 110 (98-125) | 551 (541-667) | 93 (80-118) |
| Adding one element to a set of 100,000 | 225 (196-239) | 47 (46-81) | 404 (325-408) | 85 (81-109) |

**Deleted rows** keep their records for 10 days, and every read scanned them. In one warm run the read alone now took 2.5 ms,
against 2.3 ms in a partition without deleted rows.

| Option | Verdict |
| --- | --- |
| Move the tombstones to keys of their own | Not built. Each insert would need a second lookup, RocksDB would keep its own tombstones until a compaction, and the stored format would change |
| Remember runs of deleted rows, and let writes invalidate them | Not built. It costs every write, and races with reads of older snapshots |
| **Remember each run with its log index, and check it against the change log when it is read** | Chosen (`DeletedSpans`). Writes do nothing |

A replica remembers 64 runs. It scans a run again after a restart, or if its range has applied 32,768 entries since the last
read. `DeletedSpansTest` fails without each of the checks for changed keys, older snapshots and a trimmed change log.

**A schema change** is an entry with the whole schema in every range's log. Each leader encoded the JSON, and each replica
decoded it and encoded it again for its store. A shard now does that once, and the JSON is compressed. Creating the 200 tables
took 16 s (14-18) instead of 44 (39-47), and the data directories ended at 145 MiB instead of 1,145. The two changes were not
measured apart. The cost still grows with the schema; logging only the difference would need each range's previous version.

**An update of a collection** put all its elements into a tree. It now finds its own by binary search and copies the others as
bytes (`StoredElements`). The stamp filter is also renewed, because a large collection set all its bits. On 40,000 random writes
the old and the new code gave the same delta chain. **The cost is still proportional to the collection:** its value is one
stored cell, and all its stamps are decoded and encoded. Only a format with several records for each collection would change that.

## Each feature at two sizes

45 kinds of statement ran through the Python driver at two sizes, a factor of 8 apart, on one node that shared two CPUs with the client. The commands
ran on six [files](import-export.md#speed-of-release-020). Ranges are of three alternating runs.

| Case | Cause | Before | After |
| --- | --- | --- | --- |
| One Python write of 6.4 KB, median | The driver sends 4 KiB at a time under Nagle's algorithm, and the kernel delayed the acknowledgement. The node now sets `TCP_QUICKACK` while a frame is incomplete | 48 ms | 3.7 to 4.6 ms |
| `export --keep-writetime` of 100 columns, server CPU | Each `WRITETIME` decoded the row again | 41 to 44 s | 5.5 to 6.0 s |
| A batch that sets 8,000 list elements by index, best of three | Each statement decoded the list | `WriteTimeout` | 114 ms |
| `shell` prints 300,000 rows | A width lookup for each character, and a flush for each row | 8.4 to 9.3 s | 4.3 to 4.8 s |
| `status` | picocli read the options of all commands, and the class archive was not used | 1.0 to 1.2 s | 0.6 to 0.9 s |

The first showed only as elapsed time without CPU time. Writes of 300 bytes and of 100 KB were not affected.

A batch of many range deletes, or of many removals from one list, is still quadratic: 2,000 range deletes took 0.3 s of CPU time, and 2,000
removals from 8,000 elements timed out. Adding an element to a set of 100,000 takes 9 ms on one warm node. Its profile is flat: stamps, offsets and copies.

## Not changed

- **One request in flight** costs 18 times the reference's CPU, because no other write shares its thread wake-ups and
  messages. No single step dominates. Applying on the event loop would save two wake-ups on each replica, but the loop
  could then wait for the disk.
- **`rows-100kb`** had 805 failed and repeated requests in one 14 s run, on nodes whose write path was not yet compiled.
  The other runs had none. The cause was not identified.
