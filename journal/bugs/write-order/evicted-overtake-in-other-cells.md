# A stock driver's write followed a foreign one behind its evicted overtake

**Found by** `PipelinedHistoryTest`.

**How it showed.** A client pipelined W and Z, which set different cells of a row. Z was applied, then another client's write, then 2,048 other rows, and last W, which followed that write. 24 of 1,500 histories with lists and evictions had no serial order.

**Cause.** Only the client jar's writes had the rule for an unknown position. The others relied on stamps, which stop neither an append nor a write with a higher timestamp than the foreign one.

**Fix.** A write to one partition has that rule for any driver, if the range has evicted a higher timestamp of its writer and a write from after its issue. None of those histories is wrong now.
Only stamps and retained records count as foreign writes for it, because partitions share the bounds of evicted ones.

**Wrong guess:** that an evicted higher timestamp suffices. It refused writes at old event times, which `ChallengedWriteTest` covers.

**Tests.** `PipelinedHistoryTest.appendOfAStockDriverPrecedesWhatFollowedItsEvictedOvertake`, and its histories with `PIPELINE STOCK_DRIVER LISTS EVICTION`.

**Cost.** It needs `upgrade --finalize`. Those histories have 790 failed writes instead of 486. With a prototype of the rule, two Java sessions of 48 threads wrote 100 rows at a time to 1,000 partitions of one range: 6 of 13,566 were `Invalid`, against 2 of 12,518.

**Still open: logged batches.** Voting such a part as late ended the last 2 wrong histories of 1,500. But the same sessions then had 55 of 1,206 awaited batches refused, against 2 of 903, so it was not kept.
`batchOfAStockDriverPrecedesWhatFollowedItsEvictedOvertake` is expected to fail.
