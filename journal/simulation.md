# Whole-cluster simulation

## Decision

`scripts/simulate` runs 3 to 7 production nodes on one thread with a seeded clock, network and disk, and the production
log code on files in memory. Clients use `Database`, and a model judges their history row by row. The model does not read
the Raft logs to learn the order of writes, although that would be simpler, because it would then inherit the replicas'
mistakes. It tracks every order that overlapping and timed-out writes allow, so a row takes no more writes once three of
its writes have an unknown outcome. A run takes about 1.5 s of CPU.

## What it found

Our wrong guess was that 64 rows would exercise the protocols. The first 1,700 seeds found no wrong row, because every
copy and catch-up fitted in one chunk. With small chunks and limits, 71 of the next 300 failed, so three runs in four now
divide the chunk sizes.

| Finding | Fix |
| --- | --- |
| A row lost a large cell in one catch-up chunk and moved in the next; the cell stayed under the old key | The change log names the key in both cases |
| A range delete's step counted keys deleted earlier in the batch, so replicas diverged. Found with the step limit edited from 512 rows to 1 | Such keys do not count |
| A replica copied snapshots without end | See [raft-log.md](raft-log.md) |
| The injected skip of a write also skipped its refusal | It skips only accepted writes |

One check was too strict and was changed: a rebuild or repair may fail when a node stays down and has no replacement, in
runs that inject such faults. Any other job failure fails the run.

## Failures that remain

The simulation still reports these. The last batch, seeds 10,000 to 11,999, had 4.4 million acknowledged writes, 2.5
million checked reads and one failure, the first below. A seed replays only on the commit that produced it.

| Case | Effect | Seen |
| --- | --- | --- |
| A node returns with an old disk while every node that saw its later writes is down, and forms a majority with a replica that missed those writes | A base read missed acknowledged writes that were 13 s old, and the replicas diverged. The two cannot tell this from a normal restart; see the limits in [old-disk-detection.md](old-disk-detection.md) | Once in about 590 disk loss runs |
| One replica skips a write while another is down for longer than the log reaches | No majority, so the range and the views refuse reads until an operator acts | Once in about 590 drift runs |
| A replica skips a write and applies the next one to the same row | Until the drift is found, 0.5 s here, a view shows a mix of values that the base row never had. That is within P2's 10 s, but the model demands a state that existed | Once in about 590 drift runs |

## Removing guards

Each guard was removed in turn, for 20 seeds of the scenario named.

| Removed | Scenario | Failed runs |
| --- | --- | --- |
| The log's sync, except for a segment's first frame | crashes | 15 |
| The read index and chain check before a read or proof | network | 20 |
| Applying a retried write only once (I1) | network | 7 |
| The frame sequence and cursor checks (I5) | network | 12 |
| The high-water mark checks (I6), with the chain check at subscription | mixed | 1 |
| The gate's proof age | network | 3 |
| The gate's need for a proof | crashes | 14 |
| The gate's need for complete segments | crashes | 15 |
| The gate's `cursor == highWaterMark` | network | **0** |
| Keeping a copy's cursor at its first chunk | crashes | 13 |

The model judges each row of a read separately, which is probably why it misses the gate's `cursor == highWaterMark`.

Not simulated: TRUNCATE, flipped bytes and full disks (the storage tests cover detection), and the operator's override.
