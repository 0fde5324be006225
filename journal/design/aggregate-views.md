# Aggregate views

## Problem

A dispatcher's totals needed a scan for each refresh, or a stream processor. In a trial, the scans took 0.15 to 9 s for 400,000 shipments, and totals that were derived from the change stream
ended wrong in 30 of 506 groups, because no read is aligned with a cursor.

## Where the sums are kept

| Option | Result |
| --- | --- |
| Frames carry increments, which the view replica adds | A catch-up sends states, and view writes are blind. Neither could repeat or skip an increment safely |
| A plain view, summed by each read | The cost grows with the group |
| **Each base range keeps its share of each group, and the view copies those partial rows** | Chosen. Feeds, proofs, cuts, rebuilds, peer copies and view scrubs stay as they are. A read adds one row for each group and range |

Both halves of a move are in one log entry, and so in one frame. One snapshot for a partition, and one cut for several, therefore count each row once. Groups never move, so a page needs no cursor.

## Expiry

Neither option was timed; the first was not built.

| Option | Result |
| --- | --- |
| A row counts until its cleanup, and a proof's stamp is capped at the oldest due expiry | A mass expiry refuses all reads until the paced cleanup ends, and each `SERIAL` read of a table with TTLs waits for a log entry |
| **A partial row has the second from which it counts, and an expiry is a negative one** | Chosen. It is exact at once, and changes no proof. Rows that expire together share one partial row. It costs up to one more small row for each second, group and range |

The second precedes the range in the key, so a read seeks past the future ones. A large group has an expiry in every second, and a plain view would wait for a proof each time. A read that is not `SERIAL` takes the totals of the proven second instead,
within `max_staleness`. `IS NULL` filters and null groups need nothing else: the row adds itself at a later second.

## Builds and repair

A replicated sweep adds the existing rows, 4,096 or 512 groups in a step, and a write changes partial rows only behind it. A range holds the view's feeds until then, so the gate needs no new state.

Digests show that partial rows are what apply wrote, but not that apply was right. A base scrub therefore compares the sum of hash times value over the contributions with that over the partial rows. On a mismatch the leader restarts the sweep, which first deletes the old rows in logged steps.
`recover-range` on damaged rows restarts it too.

## Limits

A delete or an expiry cannot be refused, and one base row can change a partial row for each aggregate with a TTL of its own. With key values of 65,535 bytes that could exceed any heap, so a group's values share 4,096 bytes.
An earlier row beyond a limit counts in a separate total, which makes the reads of its group fail until the value is corrected.

`buckets` are refused. They would have to depend only on the base range, and the coordinator would have to add equal keys.

## On the event loop

The partial rows that a write reads depend on its old row, so a table with such a view first went to the workers. `PartialRowPredictor` now lists them in a second round, from the old and the written value of each key column and the possible seconds.
**Its own gain was not measured.** On a machine with a load average above 100, the worker path took 159 µs a write with a totals view, beside 166 without one.

## Measurements

An otherwise idle 32-core EPYC, with [`measure`](aggregate-views/measure), at 308ece62. Every answer was checked, except that nothing read the view by depot and status, and none was wrong.

**One depot of 10 million rows in 8 groups** ([`HotDepot`](aggregate-views/HotDepot.java)), on six nodes of three cores with 256 ranges, so a read adds 2,048 rows. Each write moves a row between those groups. A phase lasts 8 s, and has 1,600 reads.
The client wrote its driver's debug log, which may have limited the peaks and added to the latencies. That log also hid the build times.

| | Run 1 | Run 2 | Rows with a TTL of a day |
| --- | --- | --- | --- |
| Peak without the view, writes/s | 100,097 | 97,450 | 97,809 |
| Peak with it | **89,519** | **91,827** | **83,009** |
| Read at half of that peak: p50, p99 in ms | 3.6, 10.2 | 3.5, 9.4 | 3.9, 16.0 |
| At `SERIAL` | 11.0, **26.9** | 11.0, **29.5** | 13.6, **37.0** |

The target of a p99 of 20 ms is met, except at `SERIAL`. The hot depot takes 85 to 94% of the peak.

**`nilo`,** on three clusters side by side, each of three nodes with two cores. The cores rotate between the three runs. The status is random text, so the last view has a group for each row.

| µs of CPU time a write | At 24,000 writes/s | Closed loop, 4 s after a warm-up of 22 s | Its writes/s |
| --- | --- | --- | --- |
| No aggregate view | 177, 193, 183 | 143, 126, 117 | 37,485; 42,742; 45,774 |
| Totals by depot | 182, 171, 172 | **190, 198, 161** | 25,624; 26,782; 30,200 |
| Totals by depot and status | 189, 177, 177 | **357, 265, 326** | 16,113; 21,982; 16,409 |

At the fixed rate the difference is within the noise. In a profile at about 12,000 writes/s, the code for partial rows had 3.5% of the samples, without their store writes and feeds.

**In the closed loop the target of a quarter more is missed:** by depot it is 33 to 57% more, and by depot and status 110 to 180%. The cause is unknown, because that phase was not profiled. The warm-up was short, and the later phase of the same processes shows no such difference, so compilation may be a part of it.
After 45 s of warm-up on the loaded machine, single closed loops took 9% more on the worker path, and with the prediction 35% more by depot and 25% by depot and status.
So the next step is a profile of a warm closed loop, with and without the prediction. It declines a whole batch when a row repeats or a partial row is not resident, and large batches make both likely.

**After a warm-up of 62 s the target is met,** at 1846032e with the current `measure`. The tables above came from its earlier form. Two clusters of three nodes on three cores ran side by side in a closed loop, and exchanged their cores for the second run.

| | Run 1 | Run 2 |
| --- | --- | --- |
| No aggregate view: µs a write, writes/s | 74.6; 39,539 | 71.4; 41,516 |
| Totals by depot | 82.0; 35,830 | 81.2; 36,557 |

The suspicion of the predictor was wrong. One such pair on a busy machine, before any change and after 50 s, had 21% more. In its profile the prediction took 1.5 µs and the partial rows' changes 0.9, and the rest was spread over all code.
So most of the 33 to 57% was probably compilation. The predictor now lists a key once, so that a hot group does not reach its limit of 64; that change was not timed alone.
The hot depot and the view with a group for each row were not measured again. The former's client did not compile in those runs, apparently under an older default `java`.

## What the tests found

- The simulation: a read took the rows of a cleared segment, which are masked as empty records, for damage. It replaced an intact replica, and gave no wrong answer.
- A statement test: a read of one whole key used a point lookup, which misses every partial row. The random model had only `IN`. [Plain views had the same defect](../bugs/views/whole-key-read-misses-suffix.md).
- `export` tried to derive the view's rows from the base table.
