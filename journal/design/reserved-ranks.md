# Real-time order of batches without clocks

A batch may become visible only once every batch that precedes it, directly or through others, has stored all its intents. Otherwise a read can
[miss a predecessor](transactions.md#decisions). The first remedy waited 60 ms. It held only while cluster times agreed within 25 ms, and it more than halved the rate of four batches on a hot partition.

| Option | Verdict |
| --- | --- |
| Wait until the lower parts are decided | The batches of a partition run one after the other, two log round trips each |
| Every batch first stores its intents, and votes in a second round | Wrong, although it looked sufficient. A predecessor that has voted in one partition can still get a new predecessor in another |
| Announce "confirmed everywhere" with the batch's contended partitions, and follow those to a closure | Needs no shared state. With random overlaps, each batch queries all partitions that have a batch in flight |
| Every batch takes its rank from one sequencer after its prepares | Correct, but uncontended batches pay a round trip, and all depend on one range |
| Only a batch that meets another does so, from a majority of three ranges | Chosen |

Only the last was built. A batch that met nothing does not know that others have since met it, and keeps its own rank. So those wait until it is decided or confirmed, or says that it will reserve a rank as well.
Only the first part of a partition can be such a one, so a partition that always has a batch has no such wait.

**The first version was wrong.** If the awaited part was confirmed between the other's prepare and its await, the await repeated the prepare's vote, which was below the confirmed rank.
One of 1,500 random interleavings in `RealTimeOrderTest` showed that. The test's cases also fail without the await (6 of them) and without the reservation (5). Removing the reservation's second round failed none, so it got a case of its own.

**The costs.** A contended batch is `Unavailable` while two of the three ranges have no majority. A fallback to waiting would be unsafe, because others have already relied on the batch to take a higher rank.
A batch behind a stalled one on the same row is now aborted, where it used to commit and time out.

## Faults that a later reading found

**An await's vote was taken for a stored rank.** If the reserved rank equalled it, the part got no confirmation, and so never reported that a later batch of its client now preceded it.
That needs a coordinator whose clock is behind the partition's ranks. `TransactionOrderTest` had no skew between coordinators, and `RealTimeOrderTest` checks no values.

**A stopped range kept one request of every reservation** until its timeout, each with a permit of the coordinator. A range is now skipped once it alone has 16.

**An overtaken batch was backdated by clocks,** until [feature version 7](late-writes.md). It loses to whatever has a later time than the write that overtook it, and skew can give an earlier, acknowledged write such a time.
With five batches of two clients and coordinators that differ by up to 20 ms either way, 15 of about 5,800 random interleavings had no serial order. With 1 ms, 4 of the first 1,630 had none.
A vote two stamp ticks above the partition's applied writes left 2 failures in the first 5,212 seeds, where there had been 14. In both, the batch went before the provisional time of a part that was not yet confirmed.
Waiting for that part's final time was not tried. Across partitions, an earlier and a later write of another client differ only in their times, so a full remedy must refuse the batch or order all writes without clocks.

That vote is kept. Three further prototypes ran 6,000 seeds each with 20 ms of skew, and none was kept:

| Prototype | Seeds without a serial order | Seeds with a refused batch |
| --- | --- | --- |
| None | 2 | 0 |
| Every part votes for its leader's time. The test's leaders share one clock, which real ones do not | 3 | 0 |
| The batch takes effect at its rank if another client has written its cells since the overtake | 112 | 0 |
| It is refused in that case | 1 | 269 |
