# A view build sorts its rows once for each flush

## Problem

A build's rows arrive in the order of the base table, so in random order of the view. Inserting them into the resident store's tree took 5.4 of
27 µs a row, and nobody reads them before the build ends.

## Design

The store appends such *deferrable* rows to pages, where no reader sees them. The checkpoint sorts them, and merges them with its other records
(`DeferredRows`). So rows, positions and digests are still durable together, and a build resumes as before. The frame that completes a segment waits
for that flush (`EventApplier`). Rebuilds and repairs share the path; views of a few frames do not defer.

## Measurements

Six nodes on six cores of a busy machine, 1,000,000 `small` rows, after the first builds had warmed the JIT. One cluster for each step:

| Step | CPU µs a row | Rows/s |
| --- | --- | --- |
| Before | 26.5 to 29 | 173,000 to 200,000 |
| Deferred rows, which stay encoded from the frame to the store | 22.8 to 23.7 | 207,000 to 237,000 |
| Chunks twice as large, presized buffers, prefetching in the sort | 19.9 to 20.3 | 266,000 to 289,000 |

On an idle machine, with six nodes on 12 cores and 1,000,000 `projected` rows, the first build of a cluster reached 240,000 rows/s, and the next four 381,000 to
469,000, at 15.6 to 19.6 µs. **The required 900,000 are missed.** Such a build lasts 2.1 s, and keeps only 7.5 cores busy. One node built a view of 7.5 million rows
in 8.0 s instead of 16.9.

The remaining profile is flat, in µs for three replicas: RocksDB's scan 3.5, its memtable and flush 3.5, compilation 2, timers 2, deriving 1.5, the sort 1.4.

| Rejected without a measurement | Why |
| --- | --- |
| Ingesting table files | RocksJava ingests one family at a time, so rows would not be atomic with positions and digests |
| Snapshots that see the deferred rows | They would pin the unsorted rows' heap |
| One scan for all three replicas | Each view replica copies from its own base replica, and checks that one's digest |
