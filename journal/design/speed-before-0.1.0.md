# The write figures before release 0.1.0

The set-up is that of [the figures of 0.2.0](speed-before-0.4.0.md), with measurements of 15 to 60 s after 30 s of warm-up.

## Writes

The target is 10 times Cassandra's peak on `projected` and 7 times on `full`, within the service limits. The current version
alternated with the [baseline](baseline.md), and both used the current client. Cassandra alternated with the baseline
in an earlier measurement on the same kind of machine, so a ratio to it is not yet a side-by-side measurement.

| `projected`, 1,000,000 rows | Writes/s | CPU per write, µs | Write p99, ms | Read p99, ms | View lag p99, ms |
| --- | --- | --- | --- | --- | --- |
| Cassandra, peak | 3,998 (3,891-4,213) | 2,894 (2,737-2,931) | 636 (585-754) | 972 (906-1,679) | 1,070 (1,052-1,847) |
| Cassandra, half of peak | 1,999 | 4,752 (4,589-4,798) | 24 (23-49) | 74 (72-83) | 52 (51-74) |
| Baseline, peak | 38,195 (38,098-43,798) | 286 (252-288) | 83 (72-88) | 31 (25-31) | 70 (55-79) |
| Baseline | 40,000 | 280 (277-282) | 162 (103-169) | 51 (34-51) | 194 (103-226) |
| Baseline, half of peak | 19,097 | 512 (458-521) | 41 (29-43) | 11 (8-12) | 23 (17-26) |
| Commit c062acf, peak | 64,730 (54,263-66,118) | 168 (166-207) | 66 (47-66) | 38 (30-38) | 187 (147-235) |
| **Commit c062acf** | **40,000** | 231 (225-238) | **16.1 (15.4-21.8)** | 8.6 (8.4-10.8) | 26 (25-35) |
| Commit c062acf, half of peak | 32,368 | 275 (230-287) | 10.6 (8.9-14.5) | 5.6 (4.5-7.8) | **11.1 (8.7-24.4)** |

- 40,000 writes/s is 10.0 times Cassandra's peak. **Two of three runs held the service limits there**; the third had a write
  p99 of 21.8 ms. Peak against peak, the ratio is 16.
- **View lag p99 at half of the peak misses its 10 ms target** in two of three runs.
- At peak, view lag is longer than the baseline's, because leaders apply first and followers take the backlog.

| `full`, 500,000 rows | Writes/s | CPU per write, µs | Write p99, ms | Read p99, ms | View lag p99, ms |
| --- | --- | --- | --- | --- | --- |
| Cassandra, peak | 2,873 (2,755-3,410) | 3,547 (3,303-4,142) | 1,081 (843-2,048) | 1,580 (1,472-4,004) | 1,678 (1,646-7,029) |
| Baseline, peak | 29,729 (20,596-32,322) | 373 (342-521) | 105 (95-122) | 37 (32-42) | 91 (86-333) |
| Baseline | 21,000 | 494 (484-547) | 69 (51-589) | 19 (13-320) | 47 (31-1,012) |
| Commit 9de9f29, peak | 41,658 (39,549-52,573) | 255 (198-260) | 111 (74-171) | 43 (35-67) | 243 (195-254) |
| **Commit 9de9f29** | **21,000** | 358 (334-370) | **259 (11.9-261)** | 5.5 (5.1-6.1) | 24 (11-25) |

- 21,000 writes/s is 7.3 times Cassandra's peak, but **only one of three runs held the service limits**. The other two each had
  one stall of 300 to 400 ms in their writes, which makes their p99 **worse than the baseline's**, and one refused 9 writes. The
  cause is not known. Peak against peak, the ratio is 14.
- The worst baseline figures come from one run on a contended host.

Cassandra 5.0.9 ran on Java 17 with a 4 GB heap plus its off-heap memory, trie memtables, BTI files, unified compaction and
`commitlog_sync: group` (1 ms), so both sync before they acknowledge. It warmed up for 90 s after loading for over two minutes,
and is measured by the same script with `--contact-points` and `--server-pids`. Its CPU per write on `projected` was still falling
by 2 to 7%. Its `full` runs shared a contended host, and one had 1,250 timeouts and 13 violations.

### Rooflines

| Resource | `projected` | `full` |
| --- | --- | --- |
| CPU, 12 cores. The floor is an estimate from RocksDB, log and socket microbenchmarks | 160 µs a write: 75,000/s | 310 µs: 39,000/s |
| Disk, about 700 MB/s for all nodes. Bytes are measured, in one run | 5.7 KB a write: 120,000/s | 17.6 KB: 40,000/s |
| Syncs, 0.5 ms each | Not a limit: a node syncs at most every 2 ms under load, for all its ranges | The same |

Below the peak, CPU per write rises, because a turn of an event loop costs its system calls whatever it carries. The profile is
flat, and mostly cache misses: event loops 30%, apply 22%, pages 18%, flushes and compactions 15%, view writes 6%, the log 5%.
