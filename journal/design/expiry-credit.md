# Expiry that keeps up with the inserts

## Problem

Three nodes took 19,000 inserts/s with a TTL of 10 s, and removed about 8,000 rows/s. Expiry ran one step of 512 rows at a time, at the minimum rate of the maintenance budget, and
paused for the view lag. Readers scanned the growing backlog, which raised that lag, until half of the writes failed. No metric showed the backlog.

## Options

| Option | Objection |
| --- | --- |
| No pacing | Rows that fall due at once, as at a fixed deadline, would take the whole cluster |
| A higher minimum rate | Any fixed rate is below some table's inserts, and one step at a time is limited by the round trip |
| Refuse a table's inserts while its expiry lags | After a mass expiry, the table would refuse all writes until that is done |
| Credit for every write | A mass expiry would more than double the cost of writes to other tables |
| **Credit for each change of the expiry index by a client** | Chosen. Steps are proportional to the accepted writes, so admission limits both together |

A leader proposes a step for each 512 rows of credit, without waiting for earlier steps, and subtracts what the step removed. So large rows, of which a step removes fewer, get more steps.
Entries do not change, and neither does the feature version. A range without TTLs runs none of this.

A write earns 1.125 rows, and up to 2.125 at a lag of a minute, because each row's tombstone needs a second step 10 days later. The first version began at 1.25 and reached its maximum at 10 s, which
adds load after each short overload. The two were not told apart: on a busy machine they gave 0.74 and 0.75 below.

Updates that add a later TTL to a row which already has an earlier one earn nothing, and stay on the budget.

## Measurements

`ExpiryRateTest` inserts 5,000 rows/s into one range with syncs of 150 ms. The lag stays under 3 s, and exceeds that without the credit.

On three real nodes with one busy core each, at 60% of the insert peak, the lag was 0 to 4 s, and removals equalled the accepted inserts. But inserts and removals together saturated the cores, so a quarter of the inserts
were refused: the nodes removed 0.75 of the offered rows, against 0.10 in the first test, which had four cores. Applying the steps took 10 to 11% of the CPU time, and applying the inserts 16 to 18%.

On four cores of a machine that also ran another cluster, the share was 0.80: the nodes accepted 10,235 of 12,800 inserts/s. **The target of 0.9 is missed.** It needs cheaper writes or removals, because the peak is measured
in 30 s without any removal.

With the resident store, two runs on a mostly idle machine gave 1.00, at 9,900 and 11,500 inserts/s. Two on a busy one had measured a far higher peak, and gave 0.72 and 0.67 at 18,600 and 21,100. So the result depends on how warm the nodes are
when the peak is measured. In the last run, the expiry steps took 10% of a node's CPU time before their store writes. The 20 reads a second took 16%, because each steps over all of its view partition's deleted rows in RocksDB again, and looking up the absent rows of inserts took 7%.

## With cheaper inserts

The test now passes only where its peak is low. An idle machine that ran five clusters gave 0.99 and 0.98, at 15,200 and 14,800 inserts/s. Exclusive cores of a busy machine gave 0.86 at 19,800, and with a later build **0.65 at 27,200.**
At 21,000/s the cores were over 90% busy. An insert took about 115 µs in the first 30 s, and 225 to 240 with its removal, once the store had outgrown its memory; 0.9 needs about 195.

| Share of a node | Work |
| --- | --- |
| 12 to 13% | Expiry steps, of which 4 list the due keys from the table files |
| 11% | Store writes of inserts and steps |
| About 12% | Checkpoints, flushes and compactions |
| 3 to 5% | Compressing rows that are read once more, by their expiry |

No single line closes the gap, and [prefetching a step's rows](overload-beyond-memory.md#failed-attempts) gained nothing. While inserts are refused, so are a fifth or more of the reads: the partition's first rows have always just expired, and their proof takes over 1.3 s.
