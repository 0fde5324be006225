# Loading rows while their entries replicate

**Problem.** Beyond memory, each replica reads a write's row. A miss sent its batch to a worker, which blocked for each row in turn. Only leaders prefetched, [on workers too](base-reads.md#the-leaders-prefetch).
[A first attempt](inline-apply.md#loading-rows-at-the-append) saved nothing on RocksDB, and apply did not wait for its loads.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| An entry is committed before its load ends | A worker reads the row again; or the range waits | **It waits, without a thread.** Only then does the end of a load wake the loop |
| Later loads of that range are running too | Wait for all; or apply up to the first | **Apply up to the first.** A busy range always has a running load |
| A load never ends | | After 200 ms a worker reads the row, so the detection of stalled stores needs no change |
| When are rows loaded? | Always; or while reads are slow | **While reads are slow,** because a load decodes each entry and finds each key a second time. A queued read counts with the latency of its whole batch. Otherwise large batches would look fast, and turn the loads off |
| Who searches the tablets' indexes? | The loop; or the thread that submits the reads | **That thread.** The search took 1.5% of a node's CPU time on the loop, and nearly each one ends in a read |
| Cold pages | Load the interval and repeat the page on the loop; or read its blocks together on a worker | **The worker.** A full cache [admits few pages](interval-cache.md), so most loads would be discarded. With [tablets](tablets.md) a page waits once for all its blocks. Reasoned, not compared |

## Result

Two clusters of three nodes with one core and `1g` each ran side by side, with 1,200,000 `small` rows and uniform keys. The cores were exclusive, and the disk was shared with other work. Each had one run, with two windows at the peak.
*Off* has no prefetch for leaders either. RocksDB read with direct I/O, so that no miss was served by the page cache.

| Tier | Loads | CPU µs a write | Writes/s | Entries applied on the loop |
| --- | --- | --- | --- | --- |
| Tablets | Off | 412; 380 | 6,340; 7,670 | Under 1% |
| | On | **372; 333** | 6,970; 8,430 | 83% |
| RocksDB | Off | 1,049; 733 | 2,470; 3,900 | 1% |
| | On | 765; 690 | 3,610; 4,170 | 57% |

So tablets gain 10 to 12%. RocksDB's second window was an open loop at 4,500 writes/s, which neither cluster held, and both refused writes in both windows. **Its figures show only that the loads do not cost more;** the leaders' old prefetch was not compared.
In a further pair, the page cache served RocksDB's misses, and no thread read for a load: 492 and 406 µs with loads enabled, against 468 and 402.

## Open

- A feed's catch-up read its rows one by one from the disk, even resident ones, because its snapshot did not use the cache. That took 7 and 10% of two overloaded clusters with tablets, and prolonged the overload. [It now uses the cache](overload-beyond-memory.md).
- A small batch of queued reads costs about 10 µs a read in `io_submit` on this virtual machine. Submitting from the loop with `RWF_NOWAIT` would save the wake-ups, and was not tried.
