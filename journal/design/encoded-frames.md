# Encoded frames, and view work on the loop

Each comparison ran two clusters of three nodes at once on the same four cores of a busy machine, so both met the same noise. The load was nine updates for each page, on 60,000 rows with two views.
The rates are low, so the totals mostly show the cost of turns. Nothing was measured at a high rate or on an idle machine.

| Change | Requests/s | CPU µs a request, in four windows of 10 s: before | After | Share of the profile |
| --- | --- | --- | --- | --- |
| Encoded frames | 5,000 | 341, 360, 359, 342 | 353, 344, 356, 340 | Feeds and view writes: 11.2% before, 9.8% after |
| View writes and pages on the loop, with `ResidentStore` | 4,500 | 398, 386, 375, 376 | 354, 360, 348, 346 | Workers: 17% before, 6% after |

So the first gains about 1%, which the totals do not resolve, and the second 8%. The median page took 1.4 instead of 1.9 ms.

## Encoded frames

In 0.5.0 at 12,000 writes/s, feeds took 6.5% of the CPU time, and the view store's writes 5.7%. A delta was four objects from a worker, and merely adding up their sizes on the loop took 1%, in cache misses.

A batch's deltas are now one array (`ViewDeltas`), which the archive copies whole. Each frame copies its rows' wire encoding into an array of its own (`FrameRows`), and the subscriber copies them from there into a reused `WriteSet`.

| Option | Assessment |
| --- | --- |
| Frames that refer to the batch's array | No copy, but a slow subscriber of a large cluster would hold twenty times the memory that its credit counts |
| Encode large rows too | Four more copies of each large value, which the views and the store share as objects. So rows with large cells, or over 16 KiB, stay objects |
| One buffer and one message for all frames of a turn | Not built. A turn's frames already share a message, whose assembly takes 0.2%. The rest is the lookup of each feed's state, which it would not remove |

Credit is counted as before, because both ends of a stream must agree on it, also between releases.

## On the loop

`ViewWriter` stores a batch itself if it fits the loop's [budget](inline-apply.md), and only tries the lock of the hidden rows' collector. `LoopReads` runs a page through a reader that throws where it would block, and a worker then repeats it.
Base reads stay on workers, because they also read the change log.

A first comparison at 9,000 requests/s saturated the cores. The loops then had no budget, and both builds took 205 to 209 µs.

## Where a page's time goes

With only pages of 120 rows of 330 bytes, at 12,000 a second, of which many took a hop to their caching replica: the store's scan took 16% of the CPU time, the projection 9%, the copy into the result 2%, and the write to the client's socket 13%.
The projection creates no object for a cell, and takes about 110 ns a row. A tighter loop might save a third of that, or 0.4 µs a write, and was not written.
