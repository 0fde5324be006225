# Backup and restore

## The problem

A cluster could not survive the loss of all its disks, undo a `DELETE` or change its range count. Copying the data directories needed
a full outage, and copies taken one node at a time did not start, because old-disk detection rightly rejects them.

## The design

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is copied | The rows of one replica of each range | RocksDB's files: three copies, tied to the range count, and compaction changes files whose rows have not changed |
| Whole logged batches | Snapshots opened while all batch logs are empty, and a check afterwards that none was logged meanwhile | An archive of the Raft logs with a logical clock. It would also give point-in-time restore, but changes every write's entry |
| Who runs the job | The metadata leader, with one task for each range | Every member its own part, as in a repair. The job would wait for a dead node |
| How rows are restored | Through the Raft logs into hidden tables, so node loss and moves need no new code | Installing snapshots. It would halve the bytes written, but a snapshot replaces a whole range, with its other tables |
| Old backups | The operator deletes whole locations | Deleting unreferenced files, which races with running backups and needs the right to delete |
| S3 client | The AWS SDK with the JDK's HTTP client, configured from environment variables alone | Its default provider chain, which contacts addresses that the operator has not named. So instance roles do not work |

Coordinators hold logged batches back only so that the check succeeds. With the hold removed, two simulated runs at 500 batches a second
had not finished after six times the usual time. With the check removed too, one of the two default seeds of `BackupFaultTest` restores partial batches.

## What the first version got wrong

| Fault | Fix |
| --- | --- |
| Only the change log named changed rows. It lasts three hours, so a daily backup copied everything | Compare the snapshot with the earlier records. Record files without the large cells let it skip the 6.4 KB of each 6.7 KB `nilo` row |
| Restoring one table read the whole backup twice | Each layer records which files hold which tables |
| Ten seconds of storage failures ended a job, however much it had done | A job that has made progress tolerates two minutes |
| A second cluster could back up to an occupied location, and a restore then returned its rows | The first cluster reserves the location |
| The S3 client was created lazily, and assumed to cost nothing. But both JVMs of a node's start opened its 30 jars: a median of 4.08 s against 3.78 s without them, in nine alternating starts on two busy cores. Memory was equal | The jars are in `lib/s3`, with a class loader of their own, and a starting node opens none. A second series gave 4.23 s against 4.33 s, within its noise |

## Clock steps

The S3 client keeps an offset from the store's clock, and measures it again after status 401 or 403. rclone refuses an expired signature with
400, so the offset outlived the correction of a node's clock. `S3ClockSkewInterceptor` turns a 400 whose `Date` is far from the signing time into a 403.
Replacing the client after each refusal would have cost a failed attempt, and would not help a clock that is behind. Without the interceptor,
`S3ClockSkewTest` fails with the message of the original fault. No real clock was stepped again.

## Checks

`BackupFaultTest` passed 218 further seeds. `drill backup` passed with a directory and with SeaweedFS 4.18; with
`--restore-stale-backup` it reported 3,461 wrong rows.

## Speed

Four nodes of 4 cores and 4 GB on one machine, `projected`, 10,000 writes/s, one run each. Cells are MB/s a node, and write p99 in ms.

| `drill backup` | No job | First backup | Backup through a kill | Restore without views | With views, three idle nodes |
| --- | --- | --- | --- | --- | --- |
| 2.0 GB, all on one disk, restore paced like a read | 27 | 71; 117 | 64; 101 | 24; 126 | 26 |
| 1.4 GB, location in memory | 7.5 | 54; 229 | 85; 68 | 23; 107 | 26 |
| 1.4 GB, data and location in memory | 4.8 | 95; 104 | 104; 123 | 37; 135 | 21 |

The disk writes 700 MB/s for all nodes. A restore writes each byte six times, to three logs and three stores, which allows 29 MB/s a node.
After the first run, restored rows were made to wait for the store's flushes. The longest write fell from 600 to 246 ms, but a fix of
garbage collection pauses came in between, so the gain of this change alone is not known.

The next guess was that four tasks a node are too many, or that fresh pages of the location are slow. Both were wrong. Jobs in a row on one
cluster, all in memory:

| Job | Tasks a node | MB/s a node | Write p99 of the worst second |
| --- | --- | --- | --- |
| Another process writes as many files | | 99 | 27 |
| The process's first backup | 4 | 66 | 294 |
| Later full backups | 1; 2; 4; 2 | 140; 265; 310; 264 | 25; 32; 45; 32 |
| Restores | 1; 4; 2 | 41; 39; 40 | 246; 303; 235 |

So only a process's first seconds of backing up are slow, probably from class loading and compilation. Four tasks stay, because an object
store has a longer round trip than memory.

The worst gap was then the restore's latency. Its budget probes only the sender, while the queues are at the receivers. Seven restores in
turn on one cluster, whose write p99 without a job was 17 to 25 ms:

| Variant | MB/s a node | Write p99 of the worst second | Of the median second |
| --- | --- | --- | --- |
| A task sends a chunk's four entries at once | 29; 37 | 518; 275 | 91; 62 |
| An entry that takes over 40 ms halves the rate | 29; 36 | 89; 100 | 46; 62 |
| One entry at a time | 42 | 186 | 40 |
| Both, chosen | 34; 39 | 107; 83 | 41; 54 |

The cost: a cluster that serves clients, and whose commits always take 40 ms, restores at the budget's minimum, about 5 MB/s a node.

The restore misses its targets of 100 MB/s a node and 50 ms. At 40 MB/s each node already logs and stores 120 MB/s, and the number of tasks
makes no difference. Reaching 100 probably needs rows that bypass the logs.

Later profiles, one each, agree. An idle cluster restored 59 MB/s a node, with the check of the files included. The shard thread and the flush thread had a fifth of the
CPU time each, and no step dominated. During a first backup, the JIT compilers took more CPU time than the backup's own threads.

### Small rows

One node on two cores backed up 1,400,000 rows of 87 B to memory.

| State of the node | Seconds | If the budget charges no rows while there are no clients |
| --- | --- | --- |
| Just restarted | 2.6, 3.0, 2.8 | 3.0, 3.1, 2.4 |
| Warm | 1.9, 1.7, 1.4, or 63 to 85 MB/s | |
| Just after a client's request | 5.7, 6.1, 5.9 | 5.5, 6.1, 5.4 |

The variant gained nothing, and was not kept. After a request, the budget starts at its minimum, which dominates a backup of seconds. Otherwise a row costs over 1 µs of CPU time, so 400 MB/s
of such rows needs at least five cores. In a profile with rows of 400 B, advancing RocksDB's iterator took 38% of the CPU time, decoding and hashing 11%, and encoding 9%.
