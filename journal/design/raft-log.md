# One group-committed log for all Raft groups

## Problem

A node holds about 50 Raft groups. A sync costs 100 to 150 µs of CPU on our test VM, and a whole replicated write
should cost about 100 µs. So the groups must share syncs, and the log must still tell a torn tail, which is normal,
from the loss of synced data, which breaks Raft's promises.

## Decision

One sequence of segment files and one writer thread (`storage.log`; `SegmentFormat` has the layout).

| Choice | Reason | Rejected |
| --- | --- | --- |
| Own files | An entry is written once and seldom read | RocksDB with its WAL: each entry would also pass through a memtable and a flush. Not measured |
| A frame header proves that the frame before it was synced | An invalid frame with a later header is corruption; one without is a torn write | Truncating at the first bad checksum silently drops acknowledged entries |
| An idle log writes a seal | Otherwise the last frame has no later header | Syncing the seal doubles the syncs of a lone write |
| A random salt per segment | Stale frames of a recycled file and client bytes cannot pass as a header | Zeroing a recycled file doubles the bytes written |
| A checkpoint starts each segment; a trim record precedes each deletion | Hard state outlives its segment, and a missing oldest segment is noticed | A separate state file needs a second sync per vote |
| A group that pins the log has its few entries appended again | A range without a majority can never release its last entry, and the other ranges would fill the disk | |
| At most one record per 512 segment bytes | Bounds the index, 20 bytes a record, whatever the entry size | A sparse index with back pointers: smaller, but more code |
| The simulation runs this code on files in memory | Every simulated crash tests recovery | A separate in-memory log |

Limits. A flipped bit in the last frame looks like a torn write if a power loss also took the unsynced seal. A deleted
newest segment looks like an older log. Both lower the sync count, which is how peers detect an old disk. A sole voter
[stores that count separately](../bugs/membership/lost-log-tail.md).

## Measurements

A 32-vCPU AMD EPYC VM with a virtual disk, shared with other jobs (load average 10 to 30), so read the ratios.

One write and sync, in a C loop that sleeps 0.5 ms between syncs; the range over two runs at 8 and at 64 KiB:

| Method | CPU µs | Latency µs |
| --- | --- | --- |
| Append, `fdatasync` | 192-464 | 502-798 |
| **Overwrite, `fdatasync`** | 107-144 | 291-425 |
| Overwrite, `O_DIRECT`, `fdatasync` | 91-126 | 244-307 |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 94-114 | 283-320 |

Overwriting halves the cost, so segments are recycled and a new file grows by 512 KiB of zeros at a time. We expected
direct I/O to halve it again. It saves about a fifth, and needs aligned frames, so it is not used.

Pacing (`RaftLogBenchmark`, Poisson arrivals of 300 B entries, one 3 s run each). Each cell is syncs per second, writer
CPU µs per entry, and median latency in ms:

| Entries/s | No pacing | Up to 1 ms | **Up to 2 ms** |
| --- | --- | --- | --- |
| 200 | 184, 334, 0.8 | 188, 323, 0.7 | 191, 231, 0.5 |
| 2,000 | 1,139, 95, 0.7 | 1,233, 93, 0.6 | 999, 93, 0.8 |
| 10,000 | 2,701, 25, 0.5 | 887, 13, 0.9 | 470, 8.1, 1.5 |
| 50,000 | 4,130, 5.6, 0.3 | 893, 2.7, 0.9 | 456, 2.5, 1.7 |

At 200 entries/s the pacer never waits, so that row shows the noise. The interval follows the mean entries per sync and
not the arrival rate, because one fast client has a high rate but gains nothing from waiting. At 10,000 entries/s, 2 ms
saves 17 µs on each of three replicas for 1 ms of latency, against a p99 limit of 20 ms.

## Sizes

Segments are 16 MiB. The target size is half the store memory, from 128 MiB to 1 GiB; above it, state machines are asked
to flush. Entries are kept for a lagging follower up to four times the target. An idle node's log takes 512 KiB.

We first thought that one limit was enough. In about 1 of 500 simulated runs a replica copied a snapshot, found that the
leader had trimmed the entries after it, and copied again without end. The leader now keeps entries for a responsive
member up to four times the limit. This widens the window and does not remove it: a copy must still end before the node
has logged about 1.5 GiB (small nodes) to 12 GiB (large ones). Removing the limit needs a sparser index.

## A smaller log

The log always had its target size, 14% of the live size of `full` at 500,000 rows. Entries were released only after a flush that
the log or a timer had requested, although the store had flushed by itself in between.

| Change | Result, six nodes, one run each |
| --- | --- |
| Half the target | Not built: it forces twice as many flushes |
| `DurabilityTracker` releases entries after any flush | 1.27 instead of 2.08 GB with `2g`, and 2.2 instead of 4.4 GB with `4g`. That was the peak of the bulk load, kept as spares |
| `SparePolicy` deletes spares that stay unused | 1.23 instead of 2.2 GB at 35,000 writes/s |
| One segment is renamed or deleted between two syncs, instead of all that a flush releases | No gain shown. We suspected those directory syncs of the log's stalls, but no sync took over 32 ms in a period of 200 s before the change. Our disks have no file system journal |

The log takes 4 to 5% of the CPU under load, two thirds of it in `fdatasync`.

## A failed sync

The log stops at the first failed sync, and the restart used to sync the last segment again. That is not enough on Linux,
which marks the pages clean when their write fails: recovery reads the frame from the page cache, the second sync succeeds
without writing, and a later power loss removes a frame that the node has acknowledged by then. The kernel's behavior is
from the literature and was not reproduced here.

| Option | Verdict |
| --- | --- |
| Record the failure in a file | The disk that failed must take that write, and the process may die first |
| Drop the file's cached pages before recovery | Needs a native call, and `posix_fadvise` is only advice |
| Write the last frame again at every start, from the bytes that were replayed | Chosen. It costs one frame, and needs no knowledge of the failure |

`SimulatedLogDirectory` now drops the unsynced bytes at a failed sync. With that model the existing crash test failed, and
it passes with the rewrite.

## Direct writes

The sync had become the largest single cost of replication: 7 of 34 µs a write at 30,000 writes/s, and 45 of 350 at 4,000. Each frame took a write of zeros for its last page, its own write, `fdatasync`, and often a seal.
A C loop repeated those calls, with 1.5 ms between syncs, and alternated the methods every 20 syncs on a busy machine. Cells are CPU µs and latency in µs, in two runs each:

| Method | Frames of 3 KB | 30 KB |
| --- | --- | --- |
| Through the page cache, as in 0.5.0 | 191, 1,087; 185, 897 | 193, 823; 186, 781 |
| **One direct write, and `fdatasync`** | 125, 846; 123, 739 | 128, 749; 130, 705 |
| One direct write with `O_DSYNC` | 128, 825; 126, 811 | 125, 723; 126, 666 |

That saves a third, not the fifth measured above, which had left out the two small writes. `BlockWriter` rewrites the last partial block, as the page cache did, so the format is unchanged. A file system without direct I/O gets the same whole blocks.
A direct seal would cost almost a sync, so it is written only after 20 ms without a frame. A process that is killed within that time leaves its last frame unsealed, as a busy one always did.
What remains is three requests to the disk: the data, the inode, whose time ext4 without a journal writes at each sync, and the flush of the disk's cache.
Three nodes with this writer were killed together under load, and release 0.5.0 restarted on their logs with an exact final check (one run).

## Reading the log after direct writes

Direct writes leave nothing in the page cache. So a follower that had fallen behind, and a replica that replayed its log, waited for the disk once for each record, and a leader reads for lagging followers on one thread.
A read now first asks the kernel for all its records in a segment, and for gaps of up to 64 KiB between them, which belong to groups that mostly lag too.

One run each on a busy disk, with 350,000 entries of 350 bytes in records of one entry, and a cold page cache:

| Groups read, of all | Record by record | With the prefetch | From the page cache |
| --- | --- | --- | --- |
| 21 of 64 | 2,884 ms; 125 MB | 1,173 ms; 123 MB | 350 ms |
| 1 of 64 | 2,064 ms; 80 MB | 224 ms; 97 MB | 40 ms |
| 5 of 340 | 934 ms; 25 MB | 258 ms; 57 MB | 23 to 57 ms |

Reading the gaps into a buffer needs no system-specific call, but would copy the whole log once for each group, and was not built.
