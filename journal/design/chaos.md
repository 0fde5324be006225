# Fault testing on real processes

The simulation replaces RocksDB, the file system, Netty and the driver, so it cannot show that a checksum error reaches
the code that sets data aside, or that an operator's command works. `rangeview chaos` covers that part.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which checker? | The benchmark's. The history is replayed through the same classes, and the report comes from the replay alone, so every run tests the offline path | A second checker, which would need its own tests to be trusted |
| What does the history store of a row? | For each column, the version that wrote the value, or the bytes if none did. That is lossless, and took 44 MB gzipped for 13 minutes at 500 writes a second | The bytes: about 3.6 MB a second at 1,000 writes a second, by calculation |
| How many faults at a time? | One fault and one activity, then a wait for health, so that a failure names its cause and an unanswered read can count against P6 | Freely overlapping faults, which the simulation runs far faster |
| How is a disk filled? | A tmpfs, because only it gives `ENOSPC` | A file size limit gives `EFBIG`, a different path. It remains the fallback without the right to mount |
| Which bits are flipped? | Some in every data file of a store | One bit in one file. It may hit an overwritten value or the change log, which no scan reads, and then "the node must notice" cannot be checked |

## What it found

No answer was wrong and no acknowledged write was lost in any schedule. All three bugs were on the operator's paths.

| Bug | Found by | Fix |
| --- | --- | --- |
| `recover-range` started a range **empty** if the survivor had crashed before its first flush. The override replayed the log onto stored state, and there was none | The first run of `LostMajorityIT`: 0 of 200 rows | Replay from index 1. `RangeOverrideTest` fails without it |
| `recover-range` refused with "every range has a live majority" when the lost nodes had rejoined with empty disks, because it matched replicas to nodes by address | Reading the command after the first bug | The status lists live replicas by node id |
| A `POST` right after a `GET` sometimes failed. The JDK's HTTP server closes on `Connection: close` without confirming it, and the JDK's client reused the connection | The first two schedules, in rounds 8 and 17 | The response repeats the header |

## A test that tested too little

One `isolate` round had no error, no slow request after the first second, and no refusal in the isolated node's log. The
partition was in place, so the driver had sent that node nothing. The node had been replaced earlier, and the likely cause
is the driver's token map, which is reloaded only when addresses come and go. A stale replica that nobody reads cannot
fail a check, so `chaos` now sends view reads to all nodes in turn. The same round then had 226 retried requests.

## Runs

All on one shared 32-core machine, at load averages of 40 to 110. The first row covers all 100 pairs of fault and activity.

| Seed | Nodes | Shards | Profile | Writes/s | Rounds | Acknowledged writes | Answered reads | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 6 | 1 | `projected` | 500 | 100 | 860,026 | 470,071 | 0 |
| 5 | 3 | 2 | `projected` | 2,000 | 19 | 510,301 | 113,081 | 0 |
| 6 | 4 | 2 | `full` | 1,000 | 20 | 413,253 | 144,116 | 0 |
| 7 | 6 | 2 | `projected` | 1,000 | 20 | 367,180 | 122,571 | 0 |
| 8 (file size limit) | 3 | 1 | `projected` | 500 | 2 | 25,469 | 17,787 | 0 |
| 10 | 5 | 1 | `full` | 2,000 | 10 | 522,942 | 112,649 | 0 |

Seeds 1 and 2 first ended at the HTTP bug. After the fix, seed 2 passed 42 rounds and was stopped before its final scan to
free the machine for newer code.

## Layouts

`layout-change` is an activity, so every fault can meet it. It changes back afterwards, which keeps the run's layout for the other rounds. A range may have three voters meanwhile, so `lost-node` and `two-disks` then take one node.
These runs had 4,000 rows and 150 writes/s, on four busy cores. None had a violation.

| Seed | Layout | Faults | During | Rounds | Acknowledged writes | Answered reads |
| --- | --- | --- | --- | --- | --- | --- |
| 3201 | Witnesses, seven nodes | `lost-node`, `old-disk`, `two-disks`, `dead-and-restart`, `range-majority` | `layout-change`, `build` | 10 | 75,561 | 51,802 |
| 3202 | Five replicas, seven nodes | The same | The same | 10 | 71,650 | 37,159 |
| 3203 | Three replicas, six nodes | `whole-cluster` instead of `two-disks` | The same | 10 | 36,494 | 17,641 |
| 3204 | Witnesses, seven nodes, `range_store_min_size=256k` | All | All | 21 | 86,581 | 54,827 |
| 3205 | Three replicas, six nodes | 13 others | `layout-change` | 13 | 42,239 | 31,983 |

Beside them, 266 simulation seeds passed: 42 of each scenario with sites, and 14 of each of ten with five voters, old disks or full disks. Three of the mixed ones needed `confirm-disks`.

## Not covered

- SIGKILL keeps the page cache, so only the simulation loses unsynced writes. Clocks and slow disks are also only there.
- The client allows 10 s of staleness, so it sees an older value (P4) only if that value was replaced 10 s earlier or the
  read is `SERIAL`. The simulation checks every write to a view store.
- `repair` reads rows, not the change log. A damaged change log block stays unnoticed until a catch-up or a compaction
  reads it.
- A survivor that is in the middle of copying a snapshot has no usable rows. `recover-range` warns that it may lose the
  whole range.
- The tables had at most 30,000 rows, so a restore takes seconds and says nothing about P6's hour.

## A stall after the first move

`ChaosIT` once failed on two cores: after a whole-cluster crash, a range confirmed no read for two minutes. Two founders had
never flushed, and the range map forgets founders after a move, so both asked the third replica for a snapshot although
their logs were whole. It refused, because no voter could confirm it. A source now serves when both others need a snapshot,
and a founder flushes its first checkpoint when it opens a range. The failed run's logs were lost; the needless snapshots
showed in the logs of the same schedule, run again.

## Damage on a node that loses its share

On an overloaded machine, seed 770202 failed with "repair found the damaged rows: false". Editing the stopped node's files had taken
longer than the 25 s of `node_down_timeout`, so its replicas were replaced before the repair began. A 45 s sleep before the restart
gives the same message, followed by a clean dry run and an exact final scan. The check now prints `SKIPPED` if the node was down for longer than
the timeout and its replicas began to move. A first version looked only at the time, which a review found too loose. The dry run and the final scan apply in both cases.

In the failed run, peer copies had logged that their two sources differ. `repair` does not count such a difference once the damaged
replica is gone; only the `drifted_segments` metric does.
