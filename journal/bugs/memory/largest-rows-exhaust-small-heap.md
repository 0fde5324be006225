# The largest rows exhausted the heap of a 512m node

`MaximaIT` changes rows of 14 MB in a table with a change stream, beside a continuous backup. In one of its runs, all three nodes exited with `OutOfMemoryError`.

The heap had shrunk from 0.5.0's 216 MiB to 168, because unflushed writes had moved to native memory. But such a row's copies need the same heap as before, and each is a contiguous array of four regions.
The write buffer's share had been their slack, since large rows leave it at once.

| The same statements on three nodes, one run each | Full collections of a node | Most live MiB after one |
| --- | --- | --- |
| 0.5.0, 12 updates | 0 to 2 | 106 of 216 |
| 168 MiB, 12 updates | 9 to 12 | 110 |
| 168 MiB, 30 updates | 11 to 14 | 136 |
| **Up to 216 MiB,** 30 updates | 0 to 2 | 114 |

The crash itself did not recur in those runs, and no heap dump of it exists, so its cause is inferred.

The JVM's limit is now at least 216 MiB. The memory accounts and the initial heap keep their sizes, and the collector does not expand the heap to save time. So a node that handles such rows can take 48 MiB more than
before, [beyond its `memory`](small-node-exceeds-memory.md). Taking those bytes from the stores would have cost every small node a third of its cache.
