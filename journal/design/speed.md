# Speed of the write path

All runs here are `nilo` `projected` with 200,000 or 300,000 rows, six nodes on 12 vCPUs of a shared AMD EPYC machine.
They are single runs of 15 to 20 s that guided decisions. The measured figures are in
[the figures of 0.2.0](speed-before-0.4.0.md).

## Where the CPU goes

Shares of server CPU at peak in the baseline, from async-profiler:

| Share | Work |
| --- | --- |
| 19% | View store writes, 15% of it the memtable's skip list search |
| 13% | View pages |
| 12% | The base row's read, 7% of it in the memtable's skip list |
| 11% | Base store writes |
| 9% | Merging, deriving view rows, hashing |
| 20% | The event loop: CQL, Raft, feeds and sockets |
| 6% | Flushes and compactions |
| 4% | The Raft log |

A write makes about 20 memtable inserts over its three replicas, and each is a chain of cache misses. So RocksDB takes
about 60%, and the protocols are not the bottleneck at peak.

## Turn pacing

Below the peak, an event loop runs a turn for almost every packet, and each turn costs system calls and worker wake-ups.
`TurnPacer` makes a loaded loop sleep between turns. One run each, at 22,000 writes/s:

| Shortest turn | CPU per write | Write p50, p99 | Lag p50, p99 | Peak writes/s |
| --- | --- | --- | --- | --- |
| None | 419 µs | 3.8, 21.9 ms | 2.5, 13.7 ms | 47,300 |
| 300 µs | 357 µs | 4.6, 20.9 ms | 2.9, 12.6 ms | |
| **500 µs** | **328 µs** | **5.3, 15.9 ms** | **3.3, 10.8 ms** | **50,000** |
| 1 ms | 332 µs | 8.0, 22.0 ms | 5.1, 14.7 ms | 46,700 |

It trades 1.5 ms of median latency for a shorter tail and a fifth of the CPU. The load signal is the rate of outgoing
messages: turns or tasks per second fall when pacing starts, and would make it oscillate.

## Other changes, each by itself

| Change | Result | Kept |
| --- | --- | --- |
| Memtable insert hints for the change log and feed records | 1.47 to 0.62 and 1.80 to 1.01 µs an insert, interleaved in one process | Yes |
| Insert hints for view rows and base rows | 3.43 to 3.61, and 9.3 to 10.6 µs with the read | No |
| A 16 MiB view memtable instead of 64 | 3.43 to 2.26 µs an insert, but [twice the bytes written](row-layout.md) | No |
| Huge pages for RocksDB's memory | 3.43 against 3.43 to 3.53 µs. We expected much more; the host's own pages may be small | No |
| Compaction threads at the lowest priority | 336 µs; write p99 19.7 ms and p99.9 54 ms, against 15.9 and 25 | No |
| ZGC instead of G1 | 352 µs; write p99 17.9 ms. G1's pauses were about 7 ms, every 3 s | No |
| Repeating timers on a common grid | An idle shard wakes 58 times a second instead of 87. An idle node then used 1.5 to 1.6% of a core and 161 to 180 MiB | Yes |
| Replica moves in waves | Restoring a node scanned 618,000 base rows instead of 889,000 | Yes |
| Catch-up without unchanged large cells | Stored rows then refer to cells that arrive in a later chunk, and the simulation's checks failed at once | No |

## Not tried

- One feed position record per view batch, instead of one per feed. The write buffer overwrites them in place, which leaves
  about 1% to gain.
- Views could hold only a reference to a large cell and fetch it from the base when a read selects it. `full` would then
  cost about as much as `projected` to write and store, but a page with manifests would need a read from every base range,
  and the base may by then hold a newer cell than the row refers to.
- Universal compaction for the change log, which takes a third of the compaction CPU, about 2% of the total.

## The kept changes at full size

With 1,000,000 rows and three alternating runs, the changes together cut CPU per write at 22,000 writes/s by 17% and left
the peak unchanged; they came with the chain exchange after each batch, whose own cost was not measured. Write p99 was
38 ms, where the run with 200,000 rows had shown 16. Tuning on the small table was a mistake: the tail probably comes from
flushes and compactions, which that table hardly has. What followed is in [write-buffer.md](write-buffer.md),
[flush-pacing.md](flush-pacing.md) and [thread-priorities.md](thread-priorities.md).

## After release 0.1.0

The target is 84,000 writes/s on 12 cores with a write p99 of 20 ms. That limit holds at half of the peak and at best at two thirds, so the peak would
have to cost 70 to 95 µs a write. It costs about 200. Shares of one node's CPU over 150 s at the peak, with 2,000,000 rows, on a busy
machine and before the [row cache](beyond-memory.md). Most loaded manifests were cut to 1 KiB, so that a copy of the loaded cluster fitted the disk.

| Share | Work |
| --- | --- |
| 27% | The event loop (up to 35% on nodes that were not the slowest). Sockets are about a third of it, and no other part reaches 3% |
| 19% | View pages, 7% of it seeks in the 4 to 11 files of level 0 and the levels below |
| 17% | Compactions, flushes and blob collection |
| 11% | Base rows read from RocksDB |
| 8% | Searches and inserts in the write buffers |
| 5% | The Raft log |
| 4% | Encoding base rows, deriving view rows, hashing |

Storage is over half. The event loop and the log alone take 63 to 68 µs at the peak of a quiet machine, which would allow 180,000 writes/s.
At an estimated 120 rows a page, a row costs about 4 µs under this load, not 1, and three quarters of that is RocksDB's merge of sorted runs. So the target needs another
store for view rows, and not a faster request path.

Where only CPU mattered, each node of one cluster got another variant. Equal nodes differ by about 3% in CPU per write, but by up to 15% in
pages, because partitions differ in load. One run each:

| Variant | Result | Kept |
| --- | --- | --- |
| [Deltas as bytes, and early tenuring](garbage-collection.md) | GC threads fell from 11-26 µs a write to under 1 | Yes |
| Views with equal cells share one record and its hash | Encoding and deriving took 4.1-4.6% of the CPU, against 4.6-5.1% in earlier runs | Yes |
| Workers' `/proc` files stay open | The stall check was 0.7% of the CPU, most of it reading those files. Its gain by itself was not measured | Yes |
| Less inlining (`InlineSmallCode=1000` and two more) | A fifth less compilation, of 27 CPU seconds a node, and no gain afterwards | No |
| Write buffers of twice the size | Storage took 6% less | No: the memory budget has no room |
| The same, twice the block cache, and unpartitioned indexes and filters | Storage took 18% less, on the node with the fewest pages | No: 1 GiB over the budget |
| `mmap` reads | Pages 15% less; base reads 6% less in one run, and twice as much in another | No |
| `HyperClockCache`; view blocks of 8 KiB; an unpartitioned view index; a larger `malloc` thread cache | Within the noise | No |
| Turns of at least 0.6, 1 and 1.5 ms | CPU 2, 2 and 5% less; a leader's median write took 5.3, 6.6 and 8.1 ms instead of 4.6 | No |

We had guessed that CPU per write is so much higher below the peak because of system calls and wake-ups. But turns five times as long
saved only 5%, and pure computation, such as deriving view rows, was slower by nearly the same factor. The likely cause is that a virtual CPU
which idles loses its caches; the machine has no counters to confirm it.

### The result at 2,000,000 rows

Three alternating runs with full manifests and `SERIAL` reads: 25 s of warm-up, then 15 s at the peak, 20 s at 35,000 writes/s and 15 s at half of
the peak. The new build includes the row cache. No run had a violation; there was no final check. The host took 0.2 to 0.9 cores from the runs
marked *, and that of the release also had 264 write timeouts at its peak.

| | Release 0.1.0 | New |
| --- | --- | --- |
| Peak, writes/s | 49,498; 32,613*; 51,752 | 43,189*; 50,018; 58,482 |
| 35,000 writes/s: write p99, ms | 17.9; 31.1*; 34.3 | 291*; 26.6; 21.3 |
| 35,000 writes/s: CPU per write, µs | 274; 293*; 287 | 320*; 297; 301 |
| Half of the peak: write p99, ms | 13.1; 14.8*; 13.2 | 28.4*; 13.8; 14.8 |
| Half of the peak: view lag p99, ms | 18.3; 12.3*; 12.2 | 79.7*; 26.7; 35.6 |
| Half of the peak: `SERIAL` read p99, ms | 47; 20*; 31 | 155*; 71; 154 |

Writes are about level with the release. **View lag and `SERIAL` reads at half of the peak are still worse**, and the cause is not known. Compactions
get less CPU during the peak (11 to 13 µs a write against 20 to 36), so the later phases may inherit a backlog; that was not tested. The event
loop also takes about 10 µs more a write at 35,000 writes/s.
