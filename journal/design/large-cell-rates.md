# Large cells on the new data path

All three requirements are missed, and nothing was changed for them. Single runs on an idle machine of 32 cores.

| Measurement | 0.5.0 | Now | Required |
| --- | --- | --- | --- |
| `full`, three nodes on six cores, 280,000 rows in 3.2 GB of memory; closed loop for 12 s | 10,080 writes/s at 519 µs | 12,633 at 396 µs | Twice |
| Its read p50 | 100 ms | **415 ms** | |
| Its write and read p99 at a fixed rate | 20 and 14 ms at 5,000/s | 95 and 184 ms at 10,000/s | 20 and 50 ms |
| Load of 1,000,000 `projected` rows, six nodes on 12 cores | Not repeated | 15,500 rows/s; after the first 15 s, 17,300 at 806 MB/s | 30,000, or 80% of the disk |

A `dd` of 4 GB wrote 1.5 GB/s. The load writes 47 KB and takes 547 µs a row, so 30,000 rows/s would need 1.4 GB/s and 16 cores.

Profiles on a busy machine show no single cause:

- In `full`, loading the large cells of moved view rows takes 9% of the CPU time. Most is the general write path.
- In the load, compilation takes 18 to 29%, and no other function over 6%.
- With rows of 100 KB, which are 11% slower than in 0.5.0, the flush threads' share has doubled to 25%. They copy each value out of its overflow pages (5%),
  and hash it for `DuplicateIndex` (8%). The row's reference already has that digest, but the store does not get it.
