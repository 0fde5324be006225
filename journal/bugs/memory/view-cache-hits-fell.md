# The resident store served fewer view pages from memory

## Symptom

With the [resident store](../../design/resident-store-default.md), the view hits of `1g` nodes beyond memory were 15 to 45%, against over 80% in 0.5.0.

## Causes

1. **The metric changed.** A read of one view row counted as a miss if it read the tier, which it had not in 0.5.0, and not as a hit in a snapshot. The benchmark's 10,000 lag probes in a measurement
   are such reads, at least two each. The view store now counts only scans. The base store counts the point hits of snapshots too.
2. **Long scans were no longer evicted first.** Depot pages of 500 rows entered the cache while it had room, and kept 35 of its 113 MiB. They save a fifteenth as many misses as driver pages do.
   `LongScanRanges` now remembers their keys. The evictor takes those first, and short scans are admitted freely until it has to evict one of theirs.
3. **Rows were evicted while leaves were a quarter empty.** The evictor packed eight leaves after each that it emptied, so the cached leaves were 76 to 80% full, and they hold 24 rows.
   It now evicts only if packing 32 leaves frees no page, and packs them to 31/32 instead of 15/16.

The other suspects were innocent. Unflushed rows outside cached intervals take up to 55 MiB of pages, within their 72. Clean rows outside intervals took 2 MiB, and spare bytes under 1. A loop's deferred read counts only once.

## Each change's gain

One view store over RocksDB, with the sizes of a node. It takes all writes of the benchmark's two views and a third of their pages, as one of three nodes does. Values have 300 bytes.
The figures are the hits in the last third of one run each. With `1g` and 1,200,000 rows:

| Build | Hits | Cached driver rows, MiB | Fill of the cached leaves |
| --- | --- | --- | --- |
| 0.5.0 | 83 to 84% | | |
| Resident store, before | 49 to 54% | 77 to 81 | 76 to 80% |
| Packs 16 leaves first | 61 to 65% | 95 to 100 | 84 to 88% |
| Also evicts long scans first | 79 to 82% | 124 | 82 to 86% |
| Packs 32 leaves, to 31/32 (kept) | 90 to 91% | | |

With `512m`, which was not used for tuning:

| Rows | 0.5.0 | Before | Now |
| --- | --- | --- | --- |
| 400,000 | 40% | 36 to 38% | 62 to 64% |
| 900,000, uniform writes | 16% | 17% | 25% |
| 900,000 of 100 bytes | 30 to 36% | 45 to 47% | 49 to 52% |

Fuller leaves split more often. The writer's time for a row's two view writes rose from 4.3, 4.6 and 4.7 µs to 6.3, 7.7 and 6.4 in those runs, and was 5.1 against 4.8 and 5.2 with `1g`. The machine was busy, and these runs
write several times faster than a node, so their writers also evict. In 0.5.0 it was 1.3 to 2.1 µs, without the flush's updates of the cache.

## On nodes

Three nodes on 12 shared cores took `small` writes and their pages, without lag probes. One run each:

| `memory`, rows, writes/s | 0.5.0 | Before | Now |
| --- | --- | --- | --- |
| `512m`, 400,000, 12,000 | 40 to 41% | 34 to 44% | 62 to 68% |
| `1g`, 1,200,000, 20,000 | Not run | Not run | 84 to 87% from 45 s on |

The base rows of the `512m` nodes hit in 72% of the reads with 0.5.0, and in 80% before and after. The `1g` nodes peaked at 1,025 to 1,038 MiB.

After these runs, rows that a deletion hides stopped counting towards a scan's length. Otherwise the head of a queue would be evicted first.

## Tests

Four new tests of `ScanCacheTest` fail without the changes: two for the metrics, `shortScansDisplaceOnlyTheRowsOfLongScans` and `packsLeavesBeforeItEvictsRows`.
