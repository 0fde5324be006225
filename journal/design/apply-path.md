# Shortening the path of a write through apply

## Problem

After [apply on encoded rows](row-image.md), apply took 26 µs for each write on its three replicas, and allocated 6.2 KB on each. The targets were 10 µs and 1.5 KB, with one editor. **Both were missed:** apply takes about 18 µs and allocates 5.9 KB.

Conditions, TTLs, collections and logged batches were to become 1.5 times as fast as in 0.5.0.

## Method

All figures come from pinned cores of a 32-core host with a load average near 100, so they are noisy. None comes from an idle machine.

- **Profiles** are of three nodes of two cores at 24,000 to 30,000 writes/s, one run for each commit, without the store's read of the old row. The host's speed changed between runs, so they are also given as a multiple of the samples in XXH3 and SHA-256, whose code and input did not change.
- **`ApplyBenchmark`** has hot caches and one replica. Its figures are the median and the range of three runs, with the five commits side by side. Its bytes include the harness.

## Changes

| Commit | Change | Profile, multiple of the hashes | Benchmark, µs | Bytes |
| --- | --- | --- | --- | --- |
| `d568f192` | The start | 17.4 | 6.3 (5.2 to 6.5) | 6,250 |
| `17bdf30e` | Bulk evictions, one encoding of a recent write, rows parsed in one pass, column masks, one flag for unfinished work | 12.5 | 4.9 (4.6 to 5.6) | 5,890 |
| `398c1596` | Intents in sorted arrays, no streams in batches, conditions, collections and TTLs | | 5.2 (3.9 to 5.3) | 5,870 |
| `6cd9c916` | A prefetch of the range's state, stamps without objects | | 5.4 (4.2 to 5.8) | 5,840 |
| `9356d1a0` | A flat `SessionTable`, cheaper late writes, one prefetch for all entries of a task | 12.7 | 4.7 (4.1 to 5.3) | 5,870 |

So the first commit saved 28% of a plain write, and **the later ones saved nothing measurable on it**. Its gain, in µs on three replicas:

| Part | Before | After |
| --- | --- | --- |
| The range's state | 3.05 | 1.1 |
| The change log | 2.15 | 0.75 |
| View rows | 4.0 | 2.9 |
| Decoding the old row | 1.3 | 0.6 |
| Encoding the new row | 1.8 | 1.2 |
| All of apply | 25.8 | 17.8 |

- **Evictions.** `RecentWrites` evicted one cold write for each new one. It now defers up to 64 evictions, and finishes them before anything can observe them, so checkpoints and outcomes keep their bytes.
- **Late writes.** A write that arrived over 50 ms late decoded the history of its partition. In overload, when all writes are late, that cost 6 µs a write. A filter on the writes' headers and a bound on their proposal times leave 0.2 to 0.5 µs.
- **Logged batches.** The home range logged an entry to run its own part after the decision, although the commit's entry follows and applies it. The leader now omits that entry if the part delays nothing. If the commit is lost, the next tick proposes it. With the sorted arrays, `table.transaction` fell from 547 to 284 µs for a batch of ten partitions, and from 101 to 59 µs for two.
- **Prefetch.** A worker decodes all entries of its task first, and then loads their rows and range states in one loop, so that the cache misses overlap. The row's read fell from 3.4 to 1.3 µs, plus 1.1 for the prefetch. These two profiles are not normalised.

None of this changes a recorded digest of `GeneratedLogTest`, or depends on the entry format.

## Other patterns and shapes

CPU time of three nodes of one core, in µs for each operation, with 0.5.0 and this release side by side. The JIT's time is subtracted in the table. The figures include the changes to the coordinator, the log and the store.

| Pattern | 0.5.0 | Now | Ratio | Ratio in a later run |
| --- | --- | --- | --- | --- |
| A TTL of a day | 136 | 79 | 1.7 | |
| A TTL of 2 s | 141 | 110 | 1.3 | |
| A map entry | 134 | 83 | 1.6 | |
| A condition | 166 | 115 | 1.44 | 1.46 |
| A logged batch of 2 | 1,320 | 970 | 1.36 | 1.36 |
| A logged batch of 10 | 3,967 | 3,296 | 1.2 | 1.6 |

The later run is of `82c770ae`, after a warm-up. So long TTLs and collections reached 1.5 in one run, conditions, short TTLs and batches of two did not, and the runs of batches of ten disagree.

Of the shapes of `scripts/benchmark-shapes`, most took 6 to 27% less CPU time. Wide rows, eight views, the hot row and row reads were equal or slower in one run, and faster in a second. One write in flight took 5% more, in one run. **Rows of 100 KB were slower in every run,** by 11% after a warm-up (852 against 949 µs). The difference is in the store: the resident store takes 126 µs where the write buffer took 60, and blobs 99 instead of 66.

## Reservations in format 8

| Reservation | Form |
| --- | --- |
| A rising timestamp | Apply derives it: the maximum of the leader's time and the previous timestamp plus one. It costs no byte in an entry, and is stored once in each change log record and checkpoint. Simulations compare it between replicas |
| The view token's prefix | Two bytes in `SegmentChange`, so that a stored change names its view range in a layout of more ranges |
| `ChangeRecorder.recordImage` | Replaces a row by an image, and derives its view rows and digests. Restores use it. They write staged tables, so only `WholeRowTest` exercises the derivation |

## What failed

| Attempt | Result |
| --- | --- |
| Removing stores into old objects, for G1's fences (`7a777e84`) | No measurable gain. Trivial frames looked hot, but the disassembly showed that their samples were cache misses of earlier loads |
| A prefetch in each write | The loads did not overlap with enough other work. The prefetch for a whole task replaced it |

## What remains

The hottest instruction has 1.3% of apply's samples, and the hottest 26 have 12%. Misses on the range's state are 5.5%, and the hashes take 1.6 µs. So a denser state cannot reach 10 µs. That needs less executed code: a command that stays encoded and is merged by a plan for each schema version. It was not built, because it would be a second editor beside the one that collections, conditions and late writes need.

A later profile, of three nodes of two cores at 50,000 writes/s, shows that the command is not the cause. A follower takes 7.2 µs for an entry, and so does the leader:

| Part | µs on one follower |
| --- | --- |
| The store: prefetch, read and write of the row, and the change log | 2.1 |
| View rows and their hashes | 0.9 |
| Decoding, editing and encoding the row, and its hashes | 1.2 |
| Write order, sessions and the change log's record | 0.9 |
| **Decoding the command** | **0.3** |
| The rest | 1.8 |

An encoded command would save under 1 µs of a write's 83, so it was again not built.

1.5 KB is below the outputs alone: the deltas take 780 bytes, the new and the old record 850, and the share of a checkpoint 400. They would have to be written into reused buffers of the store and the delta queues.

| Not built | Reason |
| --- | --- |
| Fewer checkpoints | A restart replays more |
| Keeping the row that a condition has read | It changes the recorded memory charges |
| One entry that removes many finished batches; a prefetch for commits (3% of a batch); SHA-256 on the coordinator alone | Not tried |
