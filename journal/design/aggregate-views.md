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

## What the tests found

- The simulation: a read took the rows of a cleared segment, which are masked as empty records, for damage. It replaced an intact replica, and gave no wrong answer.
- A statement test: a read of one whole key used a point lookup, which misses every partial row. The random model had only `IN`. [Plain views had the same defect](../bugs/views/whole-key-read-misses-suffix.md).
- `export` tried to derive the view's rows from the base table.
