# Why the cheaper editor saved no CPU time

After the first stage of the new data path, [a write took as much CPU time as in 0.5.0](data-path-stage-1.md), although [apply had become cheaper](row-image.md).
**In one paired profile, the editor saves 3% of a node's time, and shorter turns and more syncs cost 4.5%.**

0.5.0 and 07aeca85 ran side by side on a busy machine, each with three nodes of two cores, 100,000 `projected` rows and 20,000 writes/s. After 50 s of warm-up, a write took 162 µs in 0.5.0 and 167 in the new build,
with a median latency of 7.4 and 6.1 ms. No read was wrong. async-profiler then took 20,500 and 20,700 samples in 15 s. Each sample counts for its innermost package other than `codec`.
This is one run, at 55% of the cores. The gate's runs are at 80%, where [pacing by load](pacing-by-load.md) chooses longer turns.

| Share of the CPU time, % | 0.5.0 | 07aeca85 |
| --- | --- | --- |
| `table.row`, `.edit`, `.apply`, `.order`, `.recent`, `.state`, and `storage`, which now copies into the write set | 15.4 | 12.5 |
| The kernel, below sockets, polls and the log | 15.1 | 18.7 |
| `runtime.netty` and `storage.log` | 5.8 | 6.7 |
| `table.replica`, `table.drift`, `raft`, `replication` | 8.4 | 7.3 |
| `storage.buffer`, with its kernel time | 21.1 | 19.7 |
| RocksDB, with its threads | 6.2 | 6.5 |

The memory layer and the kernel are the largest lines, at a fifth each. The [resident store](resident-store.md) does not yet lower the first.
