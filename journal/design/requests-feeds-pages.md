# Requests, feeds and pages: what shortening their paths gained

The targets were 4 µs a write for the request path, 5 for pages, and half of the feeds' time. **All three are missed.** The changes below save 2 to 4% of a node's CPU time together, depending on whether the profiles are scaled.

All profiles are from async-profiler, on real nodes with the resident store and the `projected` workload. The nodes had cores of their own, but the machine's other cores and its disk were saturated.
Totals of equal runs differed by more than any one change gains, so the figures are shares of the samples. Each is one run.

## The start

Three nodes of two cores at 36,000 writes/s took 125 µs a write. Pages had 14% of that, with their socket writes, the request path of writes 6.5%, and feeds 3.7%, without the view store's 12%.
On six nodes of one core, feeds had 6.4%, because a frame then mostly has one row.

## Each change

Three nodes of one core, at 14,000 writes/s for the first two columns, which ran side by side, and at 12,000 for the third. The later columns are scaled so that apply, which had not changed, keeps its share.

| Share, % | Before | First step | Second step | What changed |
| --- | --- | --- | --- | --- |
| Replies to writes | 2.31 | 1.47 | 1.53 | `CallTable`, a ring instead of a linked hash map; two futures fewer; a tick visits only old calls. Then the sequencer's arrays |
| Starting a call | 1.30 | 1.03 | 1.20 | A write chooses no replica while its leader is known |
| From the socket to the coordinator | 3.31 | 3.00 | 3.92 | Loops instead of callbacks and iterators |
| The kernel's writes to clients | 3.44 | 2.41 | 4.01 | One flush, at the end of the turn |
| Segments and flushes | 1.66 | 1.74 | **1.24** | First heap buffers, **which gained nothing.** Then each segment is gathered in one buffer |
| Projection and the result's copy | 2.15 | 1.79 | **1.52** | `CellLocator`; then one loop that copies short values as two words |
| Feeds, at the source | 2.33 | 1.90 | 2.15 | `FrameBuilder`: frames no longer grow by doubling |
| Feeds, at the subscriber | 1.93 | 1.82 | 1.83 | The write set refers to the frame's array |

The third column's lower rate raises whatever costs once for each turn, so only its falling lines show a gain. Frames and their copies had been a fifth of all allocated bytes near the peak.
Decoding a statement from one array and keeping positions in primitive fields (`PositionHolder`) came later, and **no run isolated their gain.**

## Positions in pages

A live frame stored its feed's record, so a write caused about 3.3 of them. Omitting them altogether, which breaks I7, saved 0.7% on three nodes. That is the limit there.

| Option | Assessment |
| --- | --- |
| Keep positions in memory until a checkpoint | Cuts, scrubs and peer copies read them from any snapshot |
| A log of one record for each batch | Needs an order, and trimming |
| One record with all changed positions | With 1,024 ranges, each frame would evict one into its own record |
| **A fixed page for 32 feeds** (`PositionPage`) | At most one record for each frame, and four for a batch with 64 ranges and two views |

Encoding a batch's records fell from 0.71 to 0.47% on six nodes, and from 0.49 to 0.31% on three. The store's share did not resolve a gain: disk stalls made that pair's batches large, and then there are few records anyway.
A message for a whole turn was again not built. Encoding and decoding frames takes 0.6% on six nodes, of which most is the rows' copy.

## What stands in the way

In a last run like the first, the request path took about 5.3 µs a write instead of 8, pages 10 instead of 17, and feeds 4.5 instead of 4.6. **That flatters:** its client reached only 24,000 writes/s, in bursts,
and it includes the store's new snapshots, for which pages no longer poll.

- Most samples are on the first access to an object that the previous turn has left: a call, a feed, a range's source. Removing a lookup often moved its miss to the next load.
- A page takes over 50 µs outside the store, the projection and the socket, spread over methods of which none has a tenth. Only one request in ten is a page, so that code is rarely in the CPU's caches.
  It passes twelve futures. Merging four might save 0.3%, and was not done.
- The kernel's part of a page, and the store's scan, alone exceed the target of 5 µs a write.
- Reading the clocks about 17 times for a write takes 0.45%, and validating a forwarded write 0.3%. Both stay.

## A wrong step

Flushing at the end of the turn let a close from another thread pass the last responses. `LimitsTest` found that, and a close now flushes first.

## Against release 0.5.0

An idle virtual machine with 32 AMD EPYC vCPUs ran the builds alternately, three times each, with three nodes of `2g` on four cores. Other clusters ran on its other cores. The new build already had the resident store, so the gains are not these changes' alone.

| | 0.5.0 | New |
| --- | --- | --- |
| Thousands of pages/s, 256 in flight, two windows a run | 29, 43; 46, 44; 44, 50 | 49, 41; 50, 54; 42, 47 |
| The same, 12,000 in flight | 20; 27; 27 | 37; 57; 32 |
| Export of 400,000 rows: s, and the nodes' CPU s | 2.6, 2.4; 2.2, 2.1; 2.0, 2.1 | 2.1, 1.6; 2.0, 1.6; 2.3, 1.8 |
| Export of their view | 3.6, 3.9; 3.0, 2.5; 3.7, 2.7 | 2.8, 4.2; 2.5, 2.5; 2.6, 2.2 |
| Export of one partition of 300,000 rows | 3.3, 1.3; 2.9, 1.1; 2.7, 1.2 | 2.8, 1.0; 2.8, 1.1; 3.0, 1.2 |
| Counts of both, and a filtering scan | 1.9, 1.9; 1.8, 1.5; 1.9, 1.6 | 1.2, 0.5; 1.1, 0.6; 1.0, 0.5 |

Each time is the third of three in its run, and includes the client's start. The host was contended in 0.5.0's first run. The [suspected fall](admission-by-cost.md) of the page rate at 256 in flight was noise.

## View lag at half of the required rate

The targets are a p99 of 10 ms for the lag, and 20 ms for a `SERIAL` read. **Both are missed at that rate.** Each row is one run in memory, with temporary histograms and `SERIAL` reads. Figures are p50; p99 in ms.

| Cluster | Lag | `SERIAL` read | From the leader's apply to a follower's | Followers' pacing delay, p50 |
| --- | --- | --- | --- | --- |
| Six nodes on 12 cores of an idle machine, 50,000 writes/s | 8.4; 39 | 11.7; 83 | 4.9; 35 | 10 |
| Three nodes on six exclusive cores and tmpfs, 35,000 | 3.0; 30 | 4.8; 35 | 0.9; 9 | 0 |
| The same, 22,000 | 2.3; 12 | 3.4; 12 | 0.7; 5 | 0 |

The last two rows' client shared its cores with other work. In the first, a node counted as slow for part of the time, and [pacing](apply-pacing.md) had begun although the nodes used only 8.5 cores. A delay that grows with the square of the pressure
would shorten that lag, and was not tried. Without pacing, the collector's pauses of 4 to 11 ms remain.

Merging a page's futures was again not done: the whole request path of reads takes 2.6% of a node, against 4.7% for the scan and the projection.
