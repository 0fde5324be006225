# A second trial of the resident store on real processes

An independent model tester, who wrote none of the code, repeated and extended the [first trial](resident-store-trial.md) at 3ab8ed44, where the
resident store is [the only memory layer](resident-store-default.md). **The first trial's crash is fixed. Rows of 11 MB can still exhaust the heap of a
`512m` node, as in 0.5.0, and the smaller heap leaves less margin.** It found no loss or wrong answer.

Nodes and clients shared 14 cores of an x86-64 machine with a load average of about 30 to 60. Unless stated otherwise, a cluster had three nodes with two shards.

## What failed

### 1. Rows of 11 MB exhaust the heap of a `512m` node

A node exits with `OutOfMemoryError: Java heap space`. This is open. No request exceeds 2.9 MB, and all are within the documented limits.

The cluster has `--ranges 8 --shards 2 --memory 512m`. The tables are `t (p int, c int, g int, a text, b text, d text, e text)` and `big (p int, c int, g int, v blob)`,
with the key `(p, c)`. Each has a view of all columns with the key `(g, c, p)`. Every client is sequential, and has its own partition:

| Clients | Each repeats |
| --- | --- |
| 2 or 6 *wide* | Set the four text columns of four rows to 2.8 MB of one letter, one column a statement. Read `a` of each row. Change `g` of two rows twice, with `c IN (0, 1)`. Read the view's keys at `SERIAL`, and delete the rows |
| 2 *many* | The same with 400 rows and cells of 15 KB, and all rows change `g` |
| 3 *cells* | Overwrite one of eight rows of `big` with 0 to 2.9 MB, and read one from the table or the view |
| 1 *rows* | Insert, shrink, grow and delete 12,000 rows of up to 4 KB, in batches of 200. Read them all after each pass |
| 4 *scans* | Three run slow aggregates over those rows. One reads a view's first page, and the rest 25 s later |

Each row below is one run of 35 to 120 s. The last two columns are for the worst node.

| Load | Build, heap in MiB | Result | Most MiB in use after a full collection | Full collections |
| --- | --- | --- | --- | --- |
| All, with 2 wide; the third node has `1g` | New, 168 | **Crash** of a `512m` node after about 35 s | Not logged | Not logged |
| All, with 2 wide | New, 168 | Passes | 163 | 142 |
| All, with 2 wide | 0.5.0, 216 | Passes | 161 | 7 |
| All, with 6 wide | New, 168 | **Crash** after 43 s | 164 | 183 |
| All, with 6 wide | 0.5.0, 216 | **Crash** after 51 s | 214 | 182 |
| All, with 6 wide | New, with `-Xmx216m` | Passes, in 562 MiB of resident memory | 153 | 20 |
| 2 wide and the cells | New, 168 | Passes | 140 | 61 |
| 6 wide and the cells, on one node | New, 168 | Passes, with retried errors | 120 | 49 |

This probably belongs to the [known exhaustion by large requests](../bugs/memory/lone-requests-exhaust-heap.md), but needs smaller requests than that entry describes.
The heap fell to 168 MiB when the write buffers left it. With 2 wide clients, both builds kept about 160 MiB live, so that load did not shrink with the heap.
No heap dump was taken, so the objects are unknown, and the load was not reduced further. After the first crash, the other two nodes served all clients for 80 s without a mismatch.

### 2. Nodes exceed their `memory`

Three *rows* clients and the *scans* ran for 150 s, with 1.3 million row writes and no failed request. The figures are resident memory in MiB, of which 75 are mapped files.

| `memory` | Samples after the first minute | Peak | Idle afterwards |
| --- | --- | --- | --- |
| `512m`, two nodes | 497 to 540 | 556 and 551, up to 9% over | 493 and 491 |
| `1g` | 990 to 1,029 | 1,030, 0.6% over | 1,006 |

The README's known issue says 7% for `512m`. Under the load with 11 MB rows, `512m` nodes with the default heap peaked at up to 513 MiB, and the `1g` node at 934.

## What held

| Trial | Covered | Result |
| --- | --- | --- |
| The first trial's reproduction, on one `512m` node | 100,000 deletes during a scan of 13 s | Right counts, and a peak of 463 MiB |
| The load of section 2 | 216 comparisons of a partition in the table or view, 196 slow scans, and 129 resumed reads, of which only the order was checked | No mismatch, crash or drift |
| An upgrade from 0.5.0, on `768m` nodes | Two nodes upgraded, killed and rolled back in turn. All killed and upgraded, then all killed and rolled back. A rolling upgrade, `upgrade --finalize`, and three kills of all nodes | `bench`: 27,162 checked reads and no violation. Model: 242,892 writes and 2.7 million matching rows. No drift after the rollback or at the end, and no data set aside. 0.5.0 then refused the directory, and the new build started on it |
| Disk faults on `512m` nodes | See below | `bench`: 9,352 checked reads and no violation. Model: 63,592 writes and 645,698 matching rows |
| `chaos --seed 6002`, `small`, 500,000 rows on `512m` nodes, whose replicas total 1.8 GiB | All nodes killed during a rebuild | 548,399 writes and 2.2 million checked rows; no violation |
| The same with `--seed 6001` | A full disk, a kill during a rebuild, and flipped bits in view files | **Incomplete:** the tester's timeout ended it in a fourth round, before the final scan. Its history, of 791,409 writes and 4.0 million checked rows, has no violation |

The model has 6 or 12 sequential clients, which compare their partitions and `SERIAL` view reads with a map, and retry each write until it is acknowledged. It inserts, moves and deletes
rows and ranges, with cells from 0 to 70 KB and a few of 1.5 MB. `bench --serial-reads` ran beside it. Most kills followed a `POST /v1/faults/flush` by up to 0.3 s.

In the run with disk faults, node 1 had its log on ramfs, node 2 all its data on a tmpfs, and node 3 on the machine's disk. **A tmpfs has direct I/O on this kernel (7.3)**, so only ramfs
tests the fallback: the log's descriptors had `O_DIRECT` on nodes 2 and 3, and not on node 1. The cluster became healthy after each fault.

| Fault | Outcome |
| --- | --- |
| All nodes killed | No mismatch |
| Another program filled node 2's disk. It was asked to flush, killed, and restarted on the full disk | It caught up once the space was freed, and set nothing aside |
| Node 1 was killed, and the others 5 s later. Node 3's log lost its last 300 frames, once by truncation and once by zeros. Nodes 1 and 3 returned 16 s before node 2 | Node 3 set its data aside, and no read lacked a write |
| Three changed bytes in node 3's log; a truncated base `.sst`; a truncated base `MANIFEST` | Each time, it set its data aside and rejoined |
| A truncated view `.blob` | It replaced five view ranges |

The final dry-run repair of that run reported five drifted segments. Repairs include drift that the cluster has fixed since the previous one, and the number matches those five ranges. No second repair confirmed that.

One alarm was the tester's mistake: the first writers of large cells exceeded the documented request size, and got `Invalid`.

## Not reached

- Power losses, and so torn direct writes. Read errors, and ARM64.
- Whether a kill fell inside a checkpoint, and whether a resumed read held a snapshot. Neither was observed directly.
- Runs of over seven minutes, nodes above `1g`, and rows of 11 MB on a cluster of only `1g` nodes.
- A full disk on all nodes, witnesses, range stores, tablets, aggregate views, TTLs and counters.
- The first trial's third finding, damage behind RocksDB's block cache.
