# The disk tier below the memory layer

**Problem.** The write buffer knew RocksDB, the blob files and the range stores. A new memory layer, and a second design for the disk, need one interface between them: `DiskTier`.

## One shared snapshot

A shard's loop must not open a RocksDB snapshot of each of up to 128 stores for each read, so all readers share one until the next commit.

| Question | Options | Choice |
| --- | --- | --- |
| When is it opened? | After each commit, or by the first reader | **The first reader.** RocksDB keeps the sequence numbers of a file that it ingests or compacts beside an older snapshot, and may compact that file again later. A permanent snapshot would do that to every file of a view build. This is reasoned, not measured |
| How does it get a whole checkpoint of several stores? | Flush one store after the other, and publish at the end; or fill all memtables first | **Fill all memtables, publish, and then flush.** No old snapshot exists when a flush starts its compaction. The memtables hold one checkpoint, as with a single store |
| What frees blob files in an idle store? | | The statistics tick releases a snapshot that predates a collection |
| Large cells | A snapshot bypassed the cache of references | It uses the cache until the store's next write |

A RocksDB snapshot had a monitor for its reads, which would have serialized all readers. It has a read-write lock now.

A bulk write of a range ingests into that range's store, and ends a running extraction, which would miss the rows. Its large cells pass through the memory layer, because a reference there would
point into the wrong store once the range has moved.

## Where RocksDB's time goes

`TierBenchmark`, 2,000,000 base rows of 400 bytes, checkpoints of 32 MiB, one profile each on a busy virtual machine.

| Work | Share | Change |
| --- | --- | --- |
| Copy to the memtable | 0.52 µs a row, half of it in RocksJava's `put` and our copies for it | **The batch is encoded in Java: 0.38 µs** |
| Flush and compactions | About 6 µs a row. Compactions take six times the flush. The library's inner functions have no symbols, and no kernel function stood out | None |
| A cold read | 60% in the kernel, 13% in the filters | None. [Earlier attempts](base-reads.md#rejected) cover the options |

So this gains 2% of a write's CPU time in the tier. The rest needs [another layout](tablets.md).
