# Buckets for hot view partitions

## Problem

A view partition lives in one range, so on three nodes. A hub depot can hold more than their disks, and they take all its
writes. `WITH buckets = N` has to spread it without changing queries, feeds, rebuilds, scrubs or the gate, and without
cost for other views.

## Where the bucket goes in the key

Everything below the coordinator finds a row's range from the eight bytes after the table id. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Hash the partition key together with the bucket | A token range of the view is then spread over the whole ring, so `token(depot) > ?` would read and sort the whole view |
| Add `bucket / N` of the ring to the token | A stored range mixes buckets of different partitions, so a scan reads N times the rows and filters them |
| Give each bucket 1/N of the ring, and scale the token into it | Order is kept, and a token range is one key range per bucket. But a partition's buckets are R/N ranges apart, and the first range map repeats its copysets with a fixed period: 16 at six nodes, so 4 buckets in 64 ranges would share three nodes |
| The same, with each bucket rotated by its own amount | Chosen (`ViewBuckets`). A scan stops at one more boundary per bucket |

Scaling drops the token's low bits, so the whole token follows in the key: 8 more bytes, which neighbouring keys share. A
power of two would have allowed shifts, but nobody expects `buckets = 10` to be refused. The bucket comes from the whole
base key, so a row never changes its bucket, and one page cannot hold it twice.

## The merge

`ClusterDatabase` reads all buckets at once and merges them, so paging states, `LIMIT` and `DISTINCT` see plain keys.

| Choice | Reason |
| --- | --- |
| Replicas return each row's key | Encoding keys again from selected columns would need those columns in every read, and the base key for some types |
| Each bucket returns its share of the limit, 3 standard deviations and 2 rows | A page of 500 reads 704 rows from 8 buckets, not 4,000. If a bucket falls short, the result is short and the caller reads on |
| The buckets share one byte limit and one read's weight in the queue | Otherwise 64 buckets would read 64 MiB to return one |
| At most 64 buckets | A scan reads 32 ranges ahead, and 32 x 64 reads are half of what an idle node admits |

The price is N reads for every read, also of one row or of a small partition. A page is no longer one snapshot: each bucket
is gated by itself and may be of another age. The simulation's model therefore asks for a common time per base range and
bucket, where it had asked for one per base range; for other views nothing changed.

A paging state may hold any bytes. A start within the token, just below the end of the keys, would have mapped to a key
range that crosses a rotation. The start is now padded first.

## Results

See [scaling.md](../docs/scaling.md#hot-partitions). Before the store skipped emptied key ranges, with a hub of 1,000,000
rows, its first page took 123 ms at the median during the closure (an ordinary page: 36 ms), and 26 to 32 ms with a p99 of
165 to 237 ms in the 15 s after it (12 and 37 ms). The first run with 10,000,000 rows outgrew 7.4 GB of RAM disk a tenth
into the closure, so the next limited the change log.

## Skewed buckets

During the closure, the hub's first page took 2.5 times an ordinary one at 18,000 moves/s, and 4.2 times at 47,000.
The margin of three standard deviations assumes that the buckets are equally old. When rows
leave in key order, the bucket that lags most still has the lowest ones, and soon all 500. Each read then returned an eighth of the remaining rows.
A result that a bucket's row limit ends below 70% of the page is now read once more, with the whole limit for every bucket.

A test shows that effect, but **the drill gained nothing measurable**: the ratio was 2.8 and 3.1 afterwards, at 24,000 and 19,700 moves/s, while ordinary pages
had become faster. We had ruled out the deleted keys too early. A profile early in a closure has most of the pages' CPU time in the write buffer's iterator. A buffer
records at most 64 empty intervals, and after those a reader skips up to 16,384 deletions. Letting an interval replace those that it contains is the next step.
