# Runs of the fault tests

[Guarantees](../../docs/guarantees.md#how-they-are-checked) has the methods and the counts of the current version. These are all the runs.

## Up to release 0.1.0

| Method | Runs and faults | Acknowledged writes | Checked reads | Violations |
| --- | --- | --- | --- | --- |
| Simulation, commit 53a5d43 | 100,000 seeds from 1,000,000: 262,712 crashes, 124,577 partitions, 46,558 pauses, 46,230 clock jumps, 39,757 dead nodes, 18,136 empty or old disks, 17,383 injected drifts | 220,793,414 | 141,815,905 | 0 wrong answers or lost writes; [4 runs failed a progress check, since fixed](simulation.md#the-large-runs) |
| Simulation, commit 2030afe | 6,000 seeds from 2,000,000 | 13,281,610 | 8,527,720 | 0 |
| Simulation, `--workload ledger`, one commit before and one after 80a9d89 | 500 seeds from 100 and 390 from 1,000. Besides the counts at right: 367,149 logged batches, 423,450 conditional writes, 266,751 writes to expiring rows and 842,526 reads | 2,018,725 | 1,585,863 | 0 |
| Chaos, commit 2030afe | Seeds 73106 (`projected`) and 73107 (`full`), 40 rounds: each fault twice. 56,311 refused writes | 807,112 | 255,873 | 0 |
| Chaos, commits 99cd640 to 401e46d | Seeds 73101 to 73105, 140 rounds, both profiles | 3,965,294 | 967,855 | 0 |
| Chaos, on earlier commits up to 708bf4c | 6 seeds, 171 rounds: all 100 pairs of 20 faults and 5 activities | 2,699,171 | 980,275 | 0 |
| Separate machines, commit 81479f2 | 3 runs. Power loss on one node 7 times, on a majority 3, on all 6. 3 partitions, 2 slow disks, 6 clock steps | 1,548,733 | 329,774 | 0 |
| Separate machines, on earlier commits up to 325afff | 10 runs. Power loss on one node 27 times, on a majority 9, on all 14. 7 partitions, 4 slow disks, 18 clock steps | 5,427,502 | 1,012,842 | 0 |

The histories of the first two chaos rows also passed a second checker, which a model wrote from the promises alone and which
is not in the repository. It requires each returned row to be one whole version, and reported all 9 violations that were
edited into a history. `RaftSimulationTest` passed 44,000 seeds of Raft alone, half of them with old disks.

On separate machines, two clients with clocks minutes apart wrote one row in turn: all 908 acknowledged writes were visible, and none of the 182 refused ones. An
earlier run of that client counted one mismatch in 1,814 writes. Its [probable cause](real-machine-faults.md#two-clients-with-different-clocks)
is a bug in the client, but it logged too little to prove that.

## Commit 9f6a68b

| Method | Runs and faults | Acknowledged writes | Checked reads | Violations |
| --- | --- | --- | --- | --- |
| Simulation | 21,384 seeds from 4,000,000: 62,351 crashes, 23,850 partitions, 11,945 pauses, 7,899 clock jumps, 9,938 dead nodes, 5,194 empty or old disks, 2,734 drifts, 50,039 slow CPUs, disks and links | 45,085,348 | 34,457,702 | 0 |
| Chaos | Seeds 91001, 91002, 770101 and 770303: 68 rounds, both profiles | 816,871 | 379,254 | 0. Seed 770202 failed [a wrong check](chaos.md#damage-on-a-node-that-loses-its-share) |
| A model-written Python client with its own checker | Four nodes with kills, pauses, schema changes and overload | 166,490 | | 0 |

At a load average of 33, `demo --seed 770404` once failed with "the build ended before the node was killed". The same seed passed later.

## Commits 703850a and 2d31ae4

A tester that had not written the code ran all but the simulation. Its own client adds conditional writes, logged batches, TTLs, schema changes, buckets,
`IS NULL`, references and backups, and its checker reported all 21 edited histories.

| Commit | Method | Acknowledged writes | Checked reads | Violations |
| --- | --- | --- | --- | --- |
| 703850a | Chaos, seeds 230801 and 230802, 60 rounds | 583,339 | 297,399 | 0 |
| 703850a | Separate machines, `bench`, seed 230811 | 1,194,167 | 165,083 | 0 |
| 703850a | Separate machines, own client | 166,758 | 168,017 | **485 of 550 pages of 2.6 MiB** [mixed several snapshots](page-snapshots.md), as did 6 near 1 MiB |
| 2d31ae4 | Chaos, seeds 230821 and 230822, 40 rounds | 381,211 | 196,276 | 0 |
| 2d31ae4 | Separate machines, `bench`, seed 230831 | 673,320 | 111,552 | 0 |
| 2d31ae4 | Separate machines, own client, with 236 such pages | 70,359 | 76,362 | 0 |
| 2d31ae4 | Simulation, 1,500 seeds from 5,000,000 | 3,151,610 | 2,747,351 | 0 |

After a node had used S3 with its clock 3 hours ahead, restores got `AccessDenied` until it restarted. That is [fixed](backup.md#clock-steps).

Three view reads were refused during an unthrottled load, and their messages were not recorded. The same client and load, on six nodes that
shared eight cores with them, got about 100 refusals beside 2,756 answered view reads:

| Count | Cause | Outcome |
| --- | --- | --- |
| 78 | The view's proof was 1.3 to 4.8 s old. That is within `max_staleness`, so we infer `SERIAL` reads, which wait 1.3 s | Open. Admission slows writes only at a higher lag. The message no longer blames only a lost majority |
| 22 | A row of a page with references [moved to another part](page-snapshots.md) while the view lagged | By design |
| At least 5 | The read reached its deadline before a worker took it, and was reported as "1 waiting reads" | The message names the timeout |

## Store format 3: commits b8c0463 to 38a7835

The simulation does not run the real stores, so a tester that had not written the code extended that client for them. It adds large
values that are equal within and across rows, or differ under one CRC32C; range deletions; and repeated, sliced and reversed pages of ten
views. Six machines of 2 cores ran nodes of 512 MiB and 1 GiB, which `bench` saturated at times. Between two restarts under load, a
node's view cache answered up to 82% of its reads, and its collector copied up to 630 MB.

| Run | Data written, until SIGKILL, by | Commit | Faults and activities |
| --- | --- | --- | --- |
| A | Format 2 | be1177d, then f94ad14 | A build; power loss on all nodes |
| B | Release 0.1.0 | f94ad14 | A kill during a build, a pause, an empty disk, drift and repair, a partition; power loss on one node, two racks and twice on all |
| C | Format 2 | 0a08b6c | A build, a partition, a pause, an empty disk; power loss on one node, two racks and all |
| D | Run C | 38a7835 | Power loss on two racks and on all nodes |

| Method | Acknowledged writes | Checked reads | Violations |
| --- | --- | --- | --- |
| Own client, A | 223,126 | 231,708 | 0 |
| Own client, B | 553,236 | 301,121 | 0 |
| Own client, C | 406,247 | 367,594 | 0 |
| Own client, D | 79,587 | 110,412 | 0 |
| `bench` in A, B and C, seeds 330811 to 330813 | About 1,500,000 | 796,051 | 0 |
| Chaos, be1177d, seed 330801, 20 rounds | 250,572 | 136,896 | 0 |
| Chaos, f94ad14, seed 330802, 5 rounds | 558,504 | 65,980 | **A range had no leader for 180 s** |
| Chaos, f94ad14, seed 330804, 20 rounds | 888,071 | 205,548 | 0 |
| Chaos, cd77a84, seed 330805, 20 rounds | 543,656 | 189,573 | 0 |
| Chaos, 0a08b6c, seed 330802 again, 20 rounds | 832,747 | 224,764 | 0 |
| Chaos, 38a7835, seed 330806, 8 rounds of four faults | 185,882 | 52,533 | 0 |

The client's counts include its requests to the old version. Seed 330804 used `projected` and one shard, and the other chaos runs `full` and two.
`demo --seed 330803` passed on f94ad14.

### What they found

- **Data of release 0.1.0 did not open** on b8c0463 if a conditional write had not been applied. The stored outcome used the wire encoding of
  `ReadResult`, which had gained two fields, and no fixture held such an outcome. f94ad14 and 67baa6e fixed it.
- **A leader change delayed a dead voter's exclusion.** In seed 330802 a range's leader was killed. Its log shows a second leader change
  about 2.4 s later, which restarted the 3 s timeout, so another replica's restart at 5.35 s left the range waiting. Since 48b849d, balancing
  waits for the exclusion. The seed's second run chose other victims, so `ExclusionDelayTest` is the evidence for the fix. A slow
  leader's handover or another election still restarts the timeout.
- Open: while it migrated format 1, one node logged a warning because `compactAllFiles` raced a background compaction. It kept serving.

### Whether the checker can fail

| Injected error | Result |
| --- | --- |
| 21 kinds of edits to a history | All reported |
| A build whose flushes do not update the view cache | 23,618 violations in 70 s |
| Run B, with the reads between drift and repair included | 2 wrong answers, both from a damaged view |
| A build that shares blob records by checksum alone | **Not reported.** The node detects the wrong cell, logs drift and fails the read |

So the product can hide a storage error from clients, and we searched the node logs too. They show drift only after its injection in run B.

### Simulation of the same builds

4,000 seeds from 6,000,000 on f94ad14 gave no wrong answer, but [two never recovered](simulation.md): `mixed` 6001085 and `drift` 6002630, both with `ledger`.
1,500 seeds from 7,000,000 on df984c4 had no failure.

## Release 0.3.0

All ran on one machine. Except for the drills of b449abbc, other tests kept their cores busy, at load averages of up to 170 on 32 cores.

| Build | Run | Result |
| --- | --- | --- |
| 01c6af7 | History checker | Failed: expired values from a change that was undone, and one row on two pages |
| 858c329a | Chaos, seeds 770202 and 330802, 20 rounds each | Passed |
| deddec2f | `scripts/simulate --first-seed 7000000 --count 1500` | Passed. No range needed `--keep`. A paging client has changed every trace, so seeds 6001085 and 6002630 no longer replay their stalls |
| deddec2f | History checker, seed 664848, 600 s | 18 kinds of fault, and no loss. 4 Java retries replaced a later write, and 119 writes failed during a resize |
| 6ed298b2, 4803 | Four nodes on six free cores, 11 faults | Passed. 14 of 334 view reads were refused in the first 15 s, close to its limit of 5% |
| 6ed298b2, 4807 | The same with two shards, and 12 other faults | Passed. 1 of 288 was refused |
| 541b59d8 | `chaos --seed 880301 --shards 2 --rounds 10` | Passed |
| 541b59d8 | `drill failover --rounds 6`, at 15,398 writes/s | Failed during the first two returns: 200,253 writes were `Overloaded`, and one took 4.5 s |
| 541b59d8 and 0.2.0 | `drill failover --rounds 2 --rate 15400`, side by side | Both failed the first round: 513,000 failed requests against 178,000. In the second, 541b59d8 had a write of 1.6 s. Not repeated on an idle machine |
| 20dcfb2e | History checker, seed 862419, 480 s | Failed: a node did not restart while its launcher was being rebuilt. Another ran out of heap after it had rejoined twice, which fa737a4d fixed. The seed passed on 55665484 |
| 77a41a92 | History checker, twice | No loss. One run failed, because 321 of 864 view reads were refused without a fault, on cores that other clusters shared |
| 77a41a92 | `drill failover --rounds 4`, at 22,876 writes/s | Failed: at a load average of over 100, the first node had copied fewer than half of its ranges after 180 s |
| 8532a0d9 | `scripts/simulate --first-seed 7100000 --count 900` | Passed |
| b449abbc | `drill failover --rounds 4`, at 34,182 writes/s, and `drill resize --nodes 6`, at 20,337. The nodes had 18 cores | Passed |
| b449abbc | `drill hot-partitions --hub-rows 4000000 --rate 2000`, with 1,024 closure writes in flight | Passed, without a retry |
| b449abbc | `drill failover --nodes 60 --rounds 2 --rate 1000 --rows 20000`, on `512m` nodes | Passed |
| df849123 | `scripts/simulate --first-seed 7200000 --count 1500` | Seed 7200893 [failed](../bugs/drift/unlisted-wait-after-passed-audit.md) |
| e48b4f02 | Seeds 7300000 to 7302499 | Passed |
| af08b28e | History checker, seed 790945, 1,000 s | [Below](#counts-up-to-9216da41) |
| cf28c67f | `chaos --seed 990401 --shards 2 --rounds 10`; seeds 6001085 and 6002630 | Passed |

## Layouts, range stores and full disks, before 0.4.0

A tester that had not written the code ran these on real processes, which shared four saturated cores with their client. So they measure no latency.
`range_store_min_size` was 16 KiB to 8 MiB, so that small ranges had stores. A reboot or power loss also deleted the node's restart proof.

The *row client* is model-written, and not in the repository. It writes versions of 1,600 to 6,000 rows, two thirds of them with 6 KB, and checks `SERIAL` reads of two views against the
acknowledged versions. After each round, the cluster must become healthy without an operator; a repair and scans of the table and views follow. Rounds add up to two kills during the recovery, and many a view build.

| Build | Client | Faults | Acknowledged writes | Checked reads |
| --- | --- | --- | --- | --- |
| 55354d5b | History checker, seed 41001 | Witnesses. 8 double kills, followed by empty disks, old disks, reboots or an absence: 2 during layout changes, 2 while a third node lagged | 39,088 | 41,651 |
| e86ae0f2 | History checker, seed 41002 | Upgrade of a loaded 0.3.0 cluster after SIGKILL, 24 kills as range stores appeared, then restores beside a flipped bit and beside drift | 48,767 | 31,199 |
| c721b7ca | History checker, seed 41003 | That upgrade with 4 kills, a change to witnesses, and 3 double kills during and after a change to five replicas | 26,312 | 29,873 |
| e86ae0f2 | Row client | 12 rounds of damaged view and base files, on stopped and running nodes. Stopped early, for a newer build | 25,054 | 3,896 |
| dc1ca153 | Row client | 13 rounds: damaged view table files on one or two nodes; flipped, truncated and deleted base files; deleted range stores; an empty disk | 36,319 | 5,467 |
| dc1ca153 | Row client | 30 power losses, 23 of them on all four nodes, after an empty disk, damage or the start of a build. Many came within a second of the start or end of a file copy | 20,141 | 2,888 |
| 16d69588 | Row client | 11 rounds with 0 to 40 MiB free on one, two or all nodes, with kills, power losses, empty disks and damage | 24,222 | 4,635 |
| 16d69588 | Row client | Six nodes in three sites. 12 rounds: 5 layout changes with empty disks, and pairs of empty, old or damaged disks | 29,622 | 4,557 |
| ed13ef68 | Row client | Witnesses on five nodes. 11 rounds: two dead nodes, two empty disks beside a lagging replica, drift before a restore, a reboot of all | 20,803 | 3,059 |
| ed13ef68 | `bench`, `full`, 30,000 rows | 4 empty disks and 16 kills, 4 of them during file copies | 290 a second for 280 s | 11,339 |
| 1d1249a0 | Row client | 14 rounds of drift, damage, empty disks and dead nodes, with the resident row cache | 31,436 | 4,033 |
| 010b3910, before its last rebase | History checker, seed 41004 | Witnesses. 4 double kills; no sole survivor refused to serve | 21,308 | 20,091 |

None of these runs needed an operator, and no node exited. The row client and `bench` found no lost write and no wrong row. The history checker reported only documented limits: rows that move between the partitions of one read,
and in the last run 2 retries of the stock Java driver that replaced a later write.
In a scripted case on each layout, a node with an old disk and its restart proof formed a majority with nodes that had missed a write. They refused reads, also after a second restart, until a current node returned.

| Finding | Outcome |
| --- | --- |
| In 2 of the first 8 double kills, a write without effect made the sole survivor refuse to serve, which stopped all views. With the default `node_down_timeout`, `status` asked for `recover-range` | [The first fix](witnesses.md#what-failed) left 3 of 14 kinds of statement: adding an empty set, adding an empty list, and old timestamps inside a batch. The second left none |
| If another program also takes the freed start reserve, a node cannot open its stores | It retries, and served again once it had space |
| After a flush fails on a full disk, RocksDB's Java binding prints `Illegal value provided for BackgroundErrorReason: 5` before it calls `RecoveryVeto` | Not fixed. The node reopened its stores as intended |
| On saturated nodes with logged batches and schema changes, a backup repeated its cut for over a minute | Not examined. No backup failed, and the restored ones were right |

A power loss shut the node's own ext4 or XFS volume down without flushing its journal, which lost an unsynced control file. The faults came at random times, so they do not cover each step of a flush, copy, install and drop. The sites had no added latency.

## With the options against the miscompilation

These ran on 9216da41. The history checker passed seed 862419 in 480 s with 22 kinds of fault and both compilers. That seed had shown the
[miscompiled key](compact-header-miscompilation.md), but compilation is not deterministic, so one pass is weak evidence. Of 200 simulation seeds, two failed with `--workload transactions`:

| Seed | Failure | Cause |
| --- | --- | --- |
| `witness_drift` 93 | An acknowledged delete is lost | A replica skipped it by injection while the third was down, and then needed a snapshot. The intact replica had [trimmed the entries of its audit](../bugs/drift/trimmed-audit-entries.md), and the simulated operator kept the wrong one. Fixed |
| `witness_layout_changes` 190 | A replica move misses the recovery timeout | [One worker task for each chunk](../bugs/membership/slow-snapshot-chunks.md). Fixed |

## Counts up to 9216da41

| Method | Build | Runs and faults | Acknowledged writes | Checked reads | Result |
| --- | --- | --- | --- | --- | --- |
| Simulation | 0.4.0 (9216da41) | 200 seeds | 413,604 | 424,720 | Two failed. In one, the operator kept a drifted replica, and so lost a write. In the other, a replica's copy did not finish in time |
| History checker | 0.4.0 (9216da41) | 22 kinds of fault | 112,771 | | No loss. Its only violations were rows that moved between the view partitions of one read |
| Simulation | Before 0.3.0 (df849123) | 1,500 seeds | 3,194,573 | 3,322,872 | No wrong answer. One seed failed with a [stall that `status` did not list](../bugs/drift/unlisted-wait-after-passed-audit.md), and now does. 83 stalls needed `confirm-disks`, and 97 `recover-range` |
| Simulation | Before 0.3.0 (e48b4f02) | 2,500 seeds | | | No violation |
| Chaos | Before 0.3.0 (cf28c67f) | 10 rounds | 107,955 | 45,727 | No violation |
| History checker | Before 0.3.0 (af08b28e) | All 29 kinds of fault, on an overloaded machine | 239,795 | 235,184 | No loss. 17 Java retries and 4 pipelined conditions followed a later write. 112 writes failed during resizes, and 36 with one node dead. 2,376 reads of several partitions repeated or omitted a row that moved between them |
| `drill failover`, `resize` and `hot-partitions` | Before 0.3.0 (b449abbc) | One run each with 6 nodes on otherwise idle cores, and `failover` with 60 | | | Passed. On busy cores, `failover` fails with refusals and slow recoveries |
| Separate machines | 0.2.0 or earlier | Power loss on two racks, and then on all nodes | 79,587 | 110,412 | No violation |

## Release 0.4.0

A model that had written none of the product ran these on real processes. Unless stated, the nodes and clients shared three to five cores with other clusters, so the runs measure no latency.

### The feature client

Each logged batch also appends its id to a list in every partition that it writes, so the final scan gives the order. The checker replays that on a model. An index lookup or view read must match versions that its times allow, and a
view read one definition that the swaps allow. Each increment has a random amount, so a sum names its increments. Each stream is read twice, once through consumer restarts, and must have exactly the model's changes. Restored times
are chosen inside slow batches and large deletes, and must be prefixes. Schema changes, swaps, truncations, `undrop` and restores run throughout.

| Build, seed | Cluster and faults | Changes | Restored times | Swaps | Result |
| --- | --- | --- | --- | --- | --- |
| c67e3c80, 4801 | Three nodes upgraded in turn, one rolled back, an early `--finalize`, a pause, a partition, an empty and an old disk. The archive's S3 server (rclone) is killed and paused | 139,807 | 16 | 20 | No violation. One paged read was told to start again, with a message that names a swap |
| 4fce9a46, 4802 | An upgrade, a kill of all nodes during its finalization, a refused rollback, an empty disk. The Kafka worker is killed twice and paused | 76,944, also in Kafka | 12 | 16 | No violation |
| 7597a36f, 4804 | Five nodes with range stores, from witnesses to five replicas, back, and to three. Pairs are killed, paused, cut off, emptied and given old disks | 151,866 | 11 | 24 | No violation |
| bec058c4, 4805 | Three sites of one node, 64 ranges. A site is cut off, emptied, killed and paused; a node is added, and one removed | 114,854 | 14 | 8 | No loss or wrong answer. Three recoveries missed the client's 90 s |
| 6ed298b2, 4806 | The same cluster and site faults on six free cores, and a kill of all nodes | 56,897 | 13 | 6 | No violation. The emptied node was healthy 24 s after its start |

With seed 4805, at a load average of 200, the emptied node had its base ranges after two minutes, but then completed only about six ranges a minute of its 12 or more views and indexes. Builds stayed at "192 of 192 units" meanwhile, so an `undrop` waited
for over 200 s. So did `remove-node`. Two more `undrop` commands reported an unknown outcome.

Two mistakes were the tester's. A first run of seed 4802 stopped all nodes after the finalization, because the patched "next release" had no entry format for its feature version. And the last step of seed 4804 emptied two disks after
the change to three replicas; the range refused reads, as documented, and the record up to there was checked.

The checker reported each of ten edits: a missing, stale or extra view row, an empty lookup, a wrong count, a partial and a reordered large batch, a shifted restore time, and a lost and a repeated change.

### Directed tests

| Question | Method | Before the fix | After it |
| --- | --- | --- | --- |
| Do [batches follow real time](transactions.md)? | A pause of 200 ms delays one prepare of a batch, while a second batch is read | 131 of 157 trials violate it (7597a36f) | 0 of 142 (bec058c4) |
| Does a [resent increment](indistinguishable-histories.md#a-resent-increment) count once? | A proxy breaks the connections of 20 | 40 are stored (c67e3c80) | 20, also with three partitions (7597a36f) |
| Does `restore --at` give the roles of its time? | Role changes through a paused job, an unreachable location, kills, pauses, empty disks and a replaced job | Not run | 48 times are equal; 5 in the gap of a cancelled job are refused (c84baa03) |

### An hour's soak

Three nodes of `768m` on 7597a36f took 300 `full` writes/s on 20,000 rows, with two views, an index, and a followed stream that retains 10 minutes. `bench` found no violation, and 6,167 index lookups returned only matching rows. The table has the highest node.

| Minute | 5 | 15 | 30 | 45 | 60 |
| --- | --- | --- | --- | --- | --- |
| Anonymous resident memory, MiB | 536 | 560 | 579 | 582 | 583 |
| Threads | 63 | 63 | 63 | 63 | 63 |
| File descriptors | 249 | 306 | 425 | 504 | 596 |
| Disk, MiB | 485 | 705 | 813 | 866 | 872 |

Most new descriptors are the view store's blob files: each flush adds one, and only those below 64 KiB are merged at this size. The code keeps at most a quarter of the descriptor limit open for them, which the run did not reach.
The disk use grew in the base store, probably by its change log, which is kept for three hours. So an hour shows no plateau of either. 1,014 writes were refused or timed out, in two minutes in which other clusters saturated the same cores.

A second run, on 406f219d, had a `change_log_retention` of 10 minutes, a constant row count, and no index or stream. The table has the first node.

| Minute | 5 | 15 | 30 | 45 |
| --- | --- | --- | --- | --- |
| Base store's large cells, MiB | 132 | 147 | 147 | 148 |
| Base store's RocksDB blob files, MiB | 15 | 38 | 56 | 50 |
| View store's large cells, MiB | 132 | 162 | 183 | 188 |
| View store's blob files | 40 | 58 | 133 | 261 |
| Base store's files of large cells | 9 | 18 | 29 | 34 |
| Other descriptors | 169 | 154 | 176 | 173 |

So the disk use levels off once the change log has reached its retention and the blob files their share of garbage. So did that of one node with an index and a stream, which retained 3 minutes.
No descriptor leaks: all four nodes had exactly one for each file of large cells on the disk, and none for a deleted file.

The file count does not level off within an hour. A view range gets files of its own once it has written 4 MiB, and small files then replace those of the load. The count is bounded by the merging of files
below 64 KiB or a 4,096th of the store, here at about 3,000, and the descriptors by `DescriptorBudget`. A larger minimum size would rewrite live cells only to save descriptors, so it stays.

### The reproductions of earlier bugs

Of 135 model-written scripts that are not in the repository, 127 passed on bec058c4. Two show the stock Java driver's [retry](java-driver-retries.md) replacing a later write. Three timed out, and passed when repeated. One needs release 0.1.0.
One gave no verdict twice: its last read of a value that only a fast clock had expired was answered after the TTL, probably because such reads are [refused](uncertain-time.md).
In the last, a starved node that refuses a burst of requests had the banner "Outage: 1 node down" for one refresh. That happened in three of four runs, and in one of two on 0.3.0. It passed on a quiet machine.

On 406f219d, with release 0.1.0 at hand, 133 passed. The other two are no regressions.

| Script | This release | 0.3.0 |
| --- | --- | --- |
| Java's retry while a node is cut off: reversed pairs of about 400 | 80 and 72, all retried | 44, all retried |
| A clock that is 8% fast beside a dead node, and a TTL of 120 s | Reads are [refused](uncertain-time.md#cost) from 111 s to 121 s, so the script has no verdict. No answer is wrong | All reads are answered |
| Java's retry during restarts, which depends on a race and passed here | 0 of 97,900 and of 92,439 | 7 of 61,687 |

### A bug in the history checker

On saturated cores, it twice reported `bank_final_transfer_partial`, once on 410a3f93. Those histories were not kept. Each named one account while the sum was right, which no partial transfer explains. Three more overloaded runs gave
19 such accounts. Each held a plain write with an unknown outcome that only the final scan had seen, and the checker counted only earlier reads as evidence that such a write was applied.

It now counts scans too. It is also stricter: it had never required a scan or a backup to hold the acknowledged plain writes. Five new edits of a history test both changes.

### The history checker's runs

| Build, seed | Cluster | Result |
| --- | --- | --- |
| 410a3f93, 1 to 3 | Six cold nodes on three cores, 15 s without a fault | Failed: 69% to 92% of the view reads were refused, and no transfer was applied |
| 4fce9a46, 4803 | Four nodes on three cores, five faults | No loss or wrong answer in 14,692 acknowledged writes. Failed: 139 of 206 view reads were refused in the first 15 s, and 1,109 of 5,405 writes failed during a resize |
| 7b7d29bd before its rebase, 4401 | Four nodes on four cores, seven faults, no category excused | No loss in 32,044 acknowledged writes. Failed: 171 rows moved between the view partitions of a read, and 131 pipelines of the stock Java driver were reversed, all while a node was cut off. The checker also reported the exit of a node that it had removed |

## 4,000 seeds on release 0.4.0

A first sweep of about 4,000 seeds ran in four parts on successive builds, from c67e3c80, and 13 failed. A seed replays only on its build.

| Seeds | Cause | Change |
| --- | --- | --- |
| 312, 1102 | Histories of batches that were not strictly serializable | [Transactions](transactions.md) |
| 649, 890 | A restore applied a delete of several steps to later rows | [Point-in-time restore](point-in-time-restore.md) |
| 1718; probably 2724 and 3953 | A write waited for its own leader search, and a removed leader named itself | [Planned events](planned-events.md) |
| 2011 | `status` advised `confirm-disks` during an election that was merely slow | It does so only if a voter is unverified or suspended |
| 671; probably 1320 | The check took an injected skip of a write without effect for a difference of change logs | After such an injection, it ignores that one flag of entries that change no row |
| 1205 | The check rejected the documented refusal behind a large delete for one kind of write | It accepts that refusal, as for the others. An independent model tester reviewed both changes to checks |
| 2752 | A restore refuses a stalled batch whose column was dropped later | Open; a known issue |
| 3671 | Below | [Endless snapshots](../bugs/membership/endless-snapshots.md) |

On 6ed298b2, `scripts/simulate --count 4000` had no loss or wrong answer, and two failures. The simulated operator ended 209 stalls with a documented cause.

- `drift` 3671, workload `archive`: a returned replica copied one snapshot after another, each in 13 to 21 s, and never reached the log. That seed divides chunk sizes by 1,468. It is [fixed](../bugs/membership/endless-snapshots.md).
- `mixed_layouts` 2266, workload `stream`: five replicas were requested 50 ms after one of five nodes was destroyed. No spare node could take its share, and the simulated operator added none. That request is now [refused](five-replicas.md#a-change-beside-a-dead-node).

## 1,050 seeds before 0.6.0

Seeds 10,101,000 to 10,102,049 ran on the code of 1b78fb74, each with the scenario and workload that 13faf889 draws. They cover all 35 scenarios, all 10 workloads and 337 of their 350 pairs.
On 13faf889, `scripts/simulate --first-seed 10101000 --count 1050` selects the same runs. Four cores had half an hour, so this is a small sample.

| Passed | Acknowledged writes | Checked reads | Losses or wrong answers | Stalls with a documented cause | Other stalls |
| --- | --- | --- | --- | --- | --- |
| 1,049 | 2,226,268 | 2,436,720 | 0 | 103 in 51 runs: 54 `recover-range`, 49 `confirm-disks` | 1 |

- `scripts/simulate --scenario two_lost_disks --seed 10101103 --workload transactions`: [two matching replicas of five refuse every snapshot](../bugs/drift/matching-sources-refuse-snapshots.md). It is open, and 0.5.0 has it too.
- `scripts/simulate --scenario view_lag --seed 51 --workload ledger` had failed in `SendOrderChecker` on a branch without c24bbf6d. The checker was wrong: the frame's source was a fenced survivor that had passed
  its audit 23 ms earlier, and serves without a match. With only that commit's exemption added, the run passes. It also passes on 1b78fb74, with another schedule.
- **A gap in the sweep.** The seed's remainder selected the scenario, and also the inline urgencies (modulo 7) and the range files (modulo 5). Once there were 35 scenarios, a sweep ran each in only one of those six combinations:
  `drift` and `disk_loss` never applied inline. Since 13faf889 the scenario and workload are drawn. `SimulationMainTest` fails with the old selection.
