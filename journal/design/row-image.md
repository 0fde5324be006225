# Apply on encoded rows

## Problem

Apply took 30 of 147 µs for each write, on its three replicas together, and allocated 23 KB. The target was 16 µs and much less allocation, with one editor and unchanged bytes.

## The reference

Equal builds agree with each other, so no chain shows that an editor has changed a result. `GeneratedLogTest` was therefore recorded with release 0.5.0 before any change: 1.19 million entries in 373 logs, which take 25 s on three threads.

| Logs | Content |
| --- | --- |
| 128 | The generators of `RecordedLogTest` with other seeds: collections, late writes, conditions, batches, counters, static cells, large deletes, restores |
| 240 | Random tables of 3 to 145 columns, with random views, filters, buckets, indexes, streams, TTLs and schema changes. 96% of the entries are applied writes |
| 5 | Writes at the limits of rows, keys, elements, range tombstones and memory |

The recording has 2.4 MB: for each entry one byte of a running digest of the inputs and one of the outputs, and for each log a whole digest of each kind of output. So a failure names the entry, and says whether the generator or apply has changed.
Memory charges are private, but a budget reports each one beyond 4 MiB. A third of the logs therefore start each entry there, and record its peak.

| Inserted defect | Reported |
| --- | --- |
| A charge of 73 instead of 72 bytes | Memory charges |
| An equal stamp is searched among 16 instead of 32 | Records, change log |
| A view with `IS NULL` keeps its key after a change of a TTL | View deltas |
| The limit of a row is one byte higher | Outcomes |

It also caught a real defect of the rewrite: `offsets[readNumber()]` read the array before the call had grown it.

## Changes

`ApplyBenchmark` applies updates of a shipment with two views to 64 ranges, one entry at a time. The builds ran at the same time on one core of an overloaded machine, so **only the ratios count**. No step was measured alone on an idle machine. Each row includes those above it.

| | ns for one replica, three runs | Bytes |
| --- | --- | --- |
| Release 0.5.0 | 8,208; 8,567; 9,737 | 8,700 to 8,900 |
| 1: `RowImage`, `ViewPlan`, `ApplyScratch`, with encoded deltas and the flat `WriteSet` | 7,703; 8,163; 8,807 | 7,600 to 8,000 |
| 2: `isTimely`, fewer objects, variable-length integers in one step | 6,876; 7,667; 6,874 | 6,200 to 6,300 |
| 3: faster decoding and stamps | not built; 7,502; 6,605 | 6,200 to 6,300 |

1. A `RowImage` is a table of offsets, and only edited cells are objects. It is also a `List<Cell>`, so the rare paths keep their code. `ViewPlan` copies runs of cells into a reused buffer, from which the delta is encoded.
2. A write above the highest timestamp of its partition's bucket, and of all evicted writes, skips three searches. An assertion runs them anyway in tests and in the simulation. A batch of one row builds no tree, and no stream runs over an empty list.

On three real nodes with one core each, at 10,000 writes/s on the same overloaded machine, one profile each:

| µs for each write | 0.5.0 | After step 2 | After step 3 |
| --- | --- | --- | --- |
| Apply, without reading the row | 45 | 36 | 32 |
| Of that: decoding, encoding and deriving rows | 15 | 11 | 11 |
| Write order before the edit | 6.6 | 3.0 | 2.3 |
| All threads, with the other changes of those builds | 240 | 225 | 216 |

Other shapes, in ns for one replica, with a harness that adds the same time to both builds. The second figure is what a copy or scrub spends on the row's views.

| | 0.5.0 | Now |
| --- | --- | --- |
| Two columns, no view | 2,700 to 3,000 | 2,600 to 2,900 |
| Ten columns with a TTL | 7,000 to 8,800; 1,600 to 1,700 | 7,100 to 8,400; 1,600 |
| An insert of ten columns | 5,700 to 6,400; 770 to 910 | 4,900 to 5,400; 560 |
| An addition to a set | 8,000 to 8,400 | 8,100 to 10,000 |
| Eight views | 6,500 to 7,700; 2,900 to 4,100 | 5,700 to 5,800; 2,000 to 2,600 |
| Two of 500 columns | 61,000 to 73,000; 15,000 to 19,000 | 33,000 to 34,000; 10,000 to 11,000 |

## What stands in the way

**Both targets were missed.** The profile is flat: no remaining method has a tenth of apply. An entry still creates about a hundred small objects, and the largest are copies that somebody keeps: the deltas (780 bytes), the new record (450) and the old one (400).
At one entry for each batch it also meets a cold range. Trivial methods such as `IntentTable.hasIntents` take 0.1 to 0.2 µs on each replica, and the recent writes and sessions 1.5 µs together.

| Not built | Reason |
| --- | --- |
| Reused appliers and editors | They consist of references, and G1 pays a fence and a card scan for storing a young object into an old one. Their construction takes 0.5 µs for each write. Only arrays are reused. Reasoned, not measured |
| A prepared write without futures or cell objects | Planning and encoding take 2.7 of 225 µs, and the futures under 1. A second path would repeat the rules of resends, challenges and conditions. Instead, a statement with a bound partition key no longer evaluates it twice for a driver that resends |
| Evicting recent writes in bulk, when somebody looks | About 1.5 µs. `isTimely` would need a bound for writes that are due and not yet evicted |
| A compiled editor for plain updates | The only way to the target that is in sight. It would be the second editor |

A wrong guess: the cells were expected to be most of the cost. They were for wide rows. For a shipment, removing them saved under 4 of 45 µs.

## Which entries a loop may apply

`ReadSet` decides that from the entry and the range's state, before apply changes anything. It knows which columns have ever had a large cell, so an update stays on the loop unless a view, condition, stream or tie may load one.
Only a partition's stored header names its header pages, so the caller shows it that record. `PredictedReadTest` compares the prediction with the reads of generated logs.
