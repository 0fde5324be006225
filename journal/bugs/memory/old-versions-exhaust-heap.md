# Old versions of compressed rows exhausted the heap

**Found by** an independent model tester, in [a trial of the resident store](../../design/resident-store-trial.md#1-old-versions-of-compressed-rows-exhaust-the-heap). It was never in a release.

**How it showed.** A `512m` node exited with `OutOfMemoryError` when 100,000 compressible rows were deleted during one slow aggregate.

**Cause.** An overwritten row was decompressed onto the heap for each recent snapshot that saw it, even if that snapshot's files had it. Only the new record counted toward the flush period.
The same kind of memory was bounded only indirectly elsewhere: large cells, rows above 4 KiB and the copies of narrowed snapshots were on the heap too, which therefore kept the share of the write buffers.

**Fix.** All of them are now in the page pool, so the cache makes room for them.

| Bytes | Where | Bound |
| --- | --- | --- |
| A version that a snapshot's tier lacks | `VersionLog`, as it was stored | It was counted in a flush period that the snapshot holds |
| A version that only saves a read of the tier | `VersionLog` | Half a checkpoint's size. Beyond that the snapshot reads its tier |
| Versions that no snapshot sees any more | `VersionLog` | A pass copies the live ones whenever the log has doubled. Writers run it, so it needs no tick |
| Large cells and rows | `OverflowPages` | Each write counts toward the flush period, also an overwrite. Cached ones are evicted like any row |
| Narrowed snapshots | `OverflowPages`, and 8 bytes of heap for each record | The retention budget, or the two flush periods that they replace |

**Tests.** `ResidentMemoryTest.deletionsOfCompressedRowsDuringOneReadStayWithinTheCapacity` failed before the fix, with 34 MB in a store of 4 MiB.
