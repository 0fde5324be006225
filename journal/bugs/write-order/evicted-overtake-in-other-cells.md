# A stock driver's write followed a foreign one behind its evicted overtake (open)

**Found by** `PipelinedHistoryTest`.

**How it showed.** A client pipelined W and Z, which set different cells of a row. Z was applied, then another client's write, then 2,048 other rows, and last W, which followed that write. 24 of 1,500 histories with lists and evictions had no serial order.

**Cause.** Only the client jar's writes have the rule for an unknown position. The others rely on stamps, which stop neither an append nor a write with a higher timestamp than the foreign one.

**Failed attempt (79331333, reverted).** A write to one partition had that rule for any driver, if the range had evicted a higher timestamp of its writer and a write from after its issue. None of those histories was then wrong, and they had 790 failed writes instead of 486.
Only stamps and retained records counted as foreign writes, because partitions share the bounds of evicted ones.

An independent model tester (write order) showed that it refused awaited writes. Two Java sessions of 32 threads put new map keys or appended to lists in shared rows, beside a bulk load, while one node paused for 0.6 s every 2.6 s.
In runs of 12 s, 5 to 26 writes were `Invalid`, against none before the rule and none after its revert. The evicted timestamp may be that of any partition, and any element of a collection counts as a use of its column.
Exempting collections would leave the wrong answer, which is itself an append.

**Other attempts.** An evicted higher timestamp alone refused writes at old event times, which `ChallengedWriteTest` covers. Voting the part of a logged batch as late ended the last 2 wrong histories of 1,500, but refused 55 of 1,206 awaited batches, against 2 of 903.

**Tests.** `PipelinedHistoryTest.appendOfAStockDriverPrecedesWhatFollowedItsEvictedOvertake` and `batchOfAStockDriverPrecedesWhatFollowedItsEvictedOvertake`, which are expected to fail.

## Conditions of the open cases

- **A pipelined write follows another client's write that has followed its own client's next one.** Drivers without the client jar, if that next write sets other cells of the row, and the first is late by 2,048 rows of its range.
