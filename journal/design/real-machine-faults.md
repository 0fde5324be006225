# Faults on separate machines

## Problem

A killed process keeps its page cache, and a local cluster has one clock and one disk. So the tests on one machine
cannot show that a sync is missing, or what a slow disk or a wrong clock does to one node alone.

## Set-up

Six server VMs in three racks, each with 2 AMD EPYC cores, 8 GiB and an 8 GiB ext4 volume, and a client VM with 4 cores.
The cluster follows `docs/configuration.md`: TLS and logins, `memory: 2g`, 64 ranges, 2 shards. The network is tunnelled
through the VMs' own cores, with a round trip of 2 ms or more, and processors differ by up to a factor of 2. Latencies are
therefore high (write p99 30 to 80 ms at 3,000 writes/s) and are no performance figures.

| Fault | Method |
| --- | --- |
| Power loss | Kills the processes and drops unsynced writes; no 4 KiB block is torn. The node is started 2 to 14 s later |
| Partition | 15 to 20 s between servers, while the client reaches all: one node, one rack, and one-way for each |
| Slow disk | 20 operations/s and 2 MiB/s for 25 to 30 s, on one node, or on two in different racks |
| Clock step | Under load: all servers -10 min, servers at -5, 0 and +5 min mixed, the client at -5 and +5 min, and back |

The load is `rangeview bench --serial-reads --constant-rows`, profile `projected`. The build runs use the `Workload`
library and the profile `full`: they drop and create the depot view in a loop, and check its reads during each build.
Faults are 20 to 50 s apart. A majority is four servers, two whole racks.

## Counts

Runs 8 to 10 tested commit 708bf4c with the fix below. The others tested earlier commits.

| Run | Rows, writes/s, seconds | Power losses: one, majority, all | Other faults | Acknowledged writes | Checked reads |
| --- | --- | --- | --- | --- | --- |
| 1 | 150,000, 3,000, 200 | 5, 0, 0 | Two of these nodes cut off first | 599,902 | 96,224 |
| 2 | 120,000, 2,000, 440 | 1, 4, 6 | | 565,713 | 93,379 |
| 3 | 120,000, 2,000, 440 | | 4 partitions, 2 slow disks, 6 clock steps | 876,191 | 125,420 |
| 4, 15 builds | 60,000, 1,500, 211 | 2, 2, 2 | | 222,714 | 72,347 |
| 5 | 40,000, 2,000, 170 | 2, 0, 0 | 6 clock steps | 340,014 | 66,183 |
| 6, without the fix | 120,000, 3,000, 220 | 5, 0, 0 | | 659,046 | 108,583 |
| 7, with the fix | 120,000, 3,000, 220 | 5, 0, 0 | | 660,006 | 113,334 |
| 8 | 120,000, 2,000, 320 | 2, 3, 3 | | 474,327 | 90,170 |
| 9 | 120,000, 2,000, 330 | 2, 0, 0 | 3 partitions, 2 slow disks, 6 clock steps | 658,241 | 106,475 |
| 10, 22 builds | 60,000, 1,500, 295 | 3, 0, 3 | | 371,348 | 140,727 |
| Total | | 27, 9, 14 | 7 partitions, 4 slow disks, 18 clock steps | 5,427,502 | 1,012,842 |

Of the power losses, 2, 2 and 4 hit a build, and 2, 4 and 3 hit a repair. One hit all nodes 6 s into their recovery from
another.

No run had a violation, and the cluster always became healthy with no command but the nodes' start. `repair --dry-run`
found nothing after runs 2 to 10; its output after run 1 was not kept. No node exited or set its data aside.

**The test can fail.** With the log's `force` call removed, one power loss on all nodes made all six report a damaged log
(`log segment 25 holds segment 5`) and set their data aside. The cluster did not return, and `bench` failed.

## Repeat on commit 81479f2

A tester that had not written the code repeated the schedules of runs 8 to 10. These runs are not in the totals above.

| Run | Rows, writes/s, seconds | Power losses: one, majority, all | Other faults | Acknowledged writes | Checked reads |
| --- | --- | --- | --- | --- | --- |
| 11 | 120,000, 2,000, 330 | 2, 3, 3 | | 498,847 | 90,336 |
| 12 | 120,000, 2,000, 330 | 2, 0, 0 | 3 partitions, 2 slow disks, 6 clock steps | 657,433 | 107,038 |
| 13, 10 builds | 60,000, 1,500, 305 | 3, 0, 3 | | 392,453 | 132,400 |
| Total | | 7, 3, 6 | 3 partitions, 2 slow disks, 6 clock steps | 1,548,733 | 329,774 |

No run had a violation, no node exited or set its data aside, and `repair --dry-run` found nothing after each. The cluster
always became healthy with no command but the nodes' start, at the latest after 41 s, which included a view build. In run 12,
the two alternating clients had 1,597 acknowledged writes, 70 refused ones and no mismatch.

**The Java driver can stall on DDL.** Run 13 completed 10 builds, not 22: after the first restart, its last 8 DDL statements
each took the client's timeout of 30 s and a retry. That run kept no driver log, but a DDL loop during restarts reproduced
the symptom. If driver 4.19.4 starts a schema refresh while its control connection is down (`Control channel not available,
aborting schema refresh`), `MetadataManager` never clears `currentSchemaRefresh`. Each later DDL statement of that session
is applied, but waits for a refresh that never starts. The client's other session and a new one were unaffected.

## A restarted node took over too early

In run 1, writes timed out about 15 s after a node had returned, with the cause "it has no reachable leader". That
suggested failed elections, which was a wrong guess: the text is only the last follower's redirect. A node replays up to
a minute of log after a start, on a cold JVM. Its log is complete seconds before it is applied, and the transfer to the
preferred leader looked only at the log. A leader answers after applying. Feeds also returned to the node as soon as it
was reachable.

Both now wait until the node has been reachable, and has reported no backlog to admission control, for 2 s. A longer fixed
delay was rejected, as replay time grows with the write rate. Runs 6 and 7 had the same schedule at the same time, on
different machines, once each; the two parts of the fix were not measured separately.

| Five restarts | Without | With |
| --- | --- | --- |
| `WriteTimeout` | 943 | 0 |
| Write p99.9 | 1,828 ms | 787 ms |
| Longest write | 2,163 ms | 2,263 ms |

## Two clients with different clocks

Two machines updated or deleted one row in turn with driver timestamps, and read it before and after each write, during
the clock steps of runs 5 and 9. In run 9, 908 writes were acknowledged and all were visible; 182 were refused with the
message that names both timestamps, and none of those was visible.

Run 5 (1,697 acknowledged, 117 refused) counted one mismatch. That client abandoned a turn if a request failed after its
write, and then compared the row with the value from before that write. It logged no details, so this cause is inferred.
The client of run 9 retries instead, with the same checks and schedule; it met two such failures and no mismatch.

The Java driver's timestamps never decrease, so stepping a client's clock back tests little. A slow client has to start slow.

## What remains

| Case | Observed |
| --- | --- |
| One node dies | The longest write took 0.84 to 1.73 s, and over the 1.5 s target in 6 of the 20 deaths outside builds and repairs. No read was refused to the client; after one death the nodes logged three refusals, which the driver retried |
| It dies silently | Requests already sent to it wait for the client's timeout |
| It returns | Single writes take up to 2.3 s. The likely cause is that it accepts clients while it still replays |
| A majority or all return | Healthy 10 to 22 s after the start. Writes get `Overloaded` for several seconds of that, during the replay |
| A partitioned node that clients still reach | It holds each write for `request_timeout` before it refuses. The driver then succeeds elsewhere, after about 1.9 s |
| One slow disk | No error, and no write over 0.6 s |
| Two slow disks | 3,610 and 1,576 writes timed out; no read was refused |
| A build on saturated cores | The other view refused two reads with no fault, at proof ages that only a `SERIAL` read rejects |

## Repeat after the redesign of old-disk detection, feeds and blob files

Commit 9076664 with atomic configuration files. An earlier attempt had found that a `rangeview.yaml` which `cluster start` had just written was empty after a power loss.

| Run | Rows, writes/s, seconds | Power losses: one, two racks, all | Acknowledged writes | Checked reads |
| --- | --- | --- | --- | --- |
| 14, `full` | 60,000, 2,000, 300 | 1, 1, 4; one of those 9 s into the recovery from another | About 416,000 | 70,623 |

There was no violation, no node set its data aside or logged a warning, and `repair --dry-run` found nothing.

## The resident store, direct log writes and tablets

**Question.** The log is now written with direct I/O, and [the resident store](resident-store.md) decides how far it is trimmed. Does an acknowledged write still survive power losses, on either disk tier?
A killed process cannot show that. Six machines of two cores and a client are the smallest cluster with two nodes in each rack.

Build 9e9f37ee ran on nodes of `1g`, three with RocksDB and three with tablets. One client offered 2,500 `projected` writes/s on 60,000 rows, with `SERIAL` reads. In nine minutes, all six machines lost their power 15 times,
and a single one three times. The losses were 18 to 49 s apart, so several hit a recovery.

**No acknowledged write was lost.** 1,053,462 were acknowledged, 138,552 reads were checked, and the final check was exact. The cluster needed no command but the nodes' start, and a dry-run repair found no drift.

This is not yet the test that tablets need. It has only 47 losses of machines with tablets, their rows fitted the memory, and no run had a sync removed. These machines also keep direct writes through a power loss, so they cannot tear the log's last block.
