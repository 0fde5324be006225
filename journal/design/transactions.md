# Logged batches as transactions

Release 0.3.0 [ordered batches by ranks](concurrent-logged-batches.md) that lock-free checks agreed on. A range evicted those checks beyond
4,096 rows, and three overlapping batches could end mixed. Conditions could not span partitions. A batch is now two-phase commit over
the ranges' logs; `io.rangeview.table.transaction` states the protocol.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| Conflicts | Parts vote for a rank and apply in rank order, so batches without conditions share their locks | Exclusive locks with wound-wait allow one batch on a row for each three log round trips. Not built |
| Batches on different rows of a partition | Rank order, but a part that is a second old is passed | Strict rank order, the first version, let one unavailable home range block every batch of the partition. Passing always would let a read of two rows see batches out of order |
| The lowest rank of a new part | Above the partition's applied parts, of which a range keeps the last 256 | With one bound for the range, unrelated batches raised each other's ranks, which costs an entry for each part |
| Running queued writes | The leader's steps, and each entry that queues a write | Steps alone lag by a round trip, so the queue of a busy row never emptied. The backup cut also waited for that queue |

**Reads of several rows.** A read waits only for the intents that it finds at its start. In the first version, a later batch and a still later
single write to another row could so appear in reverse order. The serializability checker found that.

| Option | Verdict |
| --- | --- |
| The read waits for later intents too | Starves on a partition that always has a batch |
| The read starts again whenever a write has passed a batch | Starves on a partition with batches and single writes |
| Lock the partition | Blocks its other rows while a home range is down |
| Single writes queue behind the earlier parts, as batches do, and pass only in a stall. A read starts again if a part that is newer than it was passed | Chosen. Only the last step is needed for safety, and the queue makes it rare. A write now waits for a batch on other rows |

That also replaced a rule that made waiting reads wait for passed parts. It missed a read that was delayed between its wait and its snapshot.

**A queued write between two parts.** Seed 312 of `mixed_sites` was not serializable. A write to rows A and B was queued, then a part for B arrived, and then a higher part with a condition on A.
That tested A at once, since no lower part locked it, and failed. The write then ran before the part for B. So the failed condition saw an effect that followed the lower batch in another partition, but not the
write that preceded that batch. A committed part that passed a stalled one could close the same cycle, with lasting values; `TransactionTest` has both.

| Option | Verdict |
| --- | --- |
| A part waits for the earlier writes to its rows | Deadlocks: the write can wait for a part whose final rank is higher |
| A passed write moves behind all lower parts | Starves under a stream of failing conditions, and needs stored state |
| A part waits while a write to its rows is queued before a lower part | Chosen. It still waits only for lower ranks |

**A predecessor that is not prepared everywhere.** Seed 1102 of `large_mixed` was serializable, but against real time. Batch P was prepared in one partition and delayed in another. Batch T ranked above it,
committed, and was seen in a third. A later read of P's delayed partition found no intent, and P then kept its low rank. The belief that agreed ranks follow real time was wrong.

| Option | Verdict |
| --- | --- |
| Every part votes for its leader's time | Every batch needs a confirmation, and the order holds only while clocks differ by less than a commit takes |
| T waits until its lower parts are decided | Needs no clock, but the batches of a partition then run one after the other, and an unavailable home range blocks its other rows. `batchOnOtherRowsPassesAStalledPartAndItsWaiters` forbids that |
| Commit the contended part first | Covers only a batch with one such part |
| T waits for that, or until 60 ms after its rank; a prepare that is 25 ms late votes for the leader's time; a read waits for prepares that were proposed 10 ms ago | Built first (2483bcb3), and [replaced](reserved-ranks.md). The waits of a busy partition overlap. It holds while cluster times differ by at most 25 ms; a larger margin costs the same in latency |

Its cost, in batches per second, on three nodes of a busy machine with `-XX:TieredStopAtLevel=1`. The builds alternated twice, for 3 or 4 s a load, and no batch failed.

| Batch | In flight | 0.3.0 | Before | With the wait |
| --- | --- | --- | --- | --- |
| 3 new partitions | 32 | 1,244; 1,266 | 1,400; 1,314 | 1,817; 1,428 |
| 3 partitions, one of them hot | 4 | 321; 296 | 367; 367 | **137; 163** |
| The same | 64 | 950; 1,017 | 1,030; 869 | **789; 797** |
| The same 3 cells | 300 | 706; 631 | 1,185; 1,124 | 1,116; 1,170 |
| 1,000 partitions | 4 | 9.3; 9.1 | 11.6; 12.4 | 9.7; 9.9 |

With the default compilers, 64 batches on a hot partition reached 749 and 664, against 1,272 and 1,389 for 0.3.0.

The first version awaited each repeated vote, so a lost one stopped a batch that had all its votes. Repeated votes can now only shorten the wait.

Seed 5087 of `witness_mixed` then showed the same cycle through a `SERIAL` view read. A proof did not wait for a part with untested conditions, because that cannot have committed; but a batch that follows it can have.
A proof now waits for every part.

**The time of a batch.** A batch kept the time of its start, also where it followed a later write. A [late write](overtaken-writes.md) of that write's client compares
times, so it took the batch for older than its overtake, and replaced the batch's value in one partition. A part that follows a later time now votes for the leader's, and a queued write
takes a time before the parts behind it. Always taking the leader's time would cost every batch a confirmation.

## Large batches

Eight concurrent batches of 1,000 partitions overloaded three cold nodes, and in one of two runs all kinds of batches still failed 15 s later. Release 0.3.0 recovered at once. `LargeTransactionTest` has the causes.

| Cause | Change |
| --- | --- |
| Each overdue intent of a committed transaction sent a commit to all its parts | A range resolves a transaction once, and commits only its own parts |
| All commits or aborts were sent at once, and took all of the node's permits | 64 at a time. Giving them no permits would have hidden their load from admission control |
| An intent was aborted after 1 or 3 s although its coordinator made progress, in each attempt | A lease at the home range's leader. Requests for its rows wait that much longer |
| Two conditional batches each waited for a confirmation that the other had not sent yet | All confirmations of a conditional batch are sent at once |

The overload now ends with its load. **But cold nodes with the default compilers remain slower than 0.3.0.** The versions alternated three times on four shared cores, of which the
first two pairs had other load. Each run went through these rows in order, for 2 to 4 s each. The figures are successful batches per second.

| Batch | In flight | Driver timeout | 0.3.0 | Transactions |
| --- | --- | --- | --- | --- |
| 5,000 rows | 4 | 2 s | 2.2; 1.4; 4.6, with 3, 4 and 0 timeouts | 0.4; 0.2; 2.8, with 7, 8 and 3 |
| 1,000 partitions | 8 | 20 s | 0.8; 3.1; 4.2, with 6, 0 and 0 | 1.0; 1.3; 1.8, with none |
| 1,000 partitions | 8 | 2 s | 1.2; 4.6; 6.7, with 11, 0 and 0 | All timed out |
| 3 partitions, one of them hot | 64 | 2 s | 269; 406; 455 | 135; 105; 285 |

Two causes are known, and neither is removed. A batch whose prepares take over 250 ms needs a confirmation of nearly every part, which makes three entries instead of two. And each
prepare scans the range's recent writes, which took a third of the batches' apply time in a profile.

A later profile, with recent writes in hash buckets, gave that scan a seventh of the apply time, and the JIT compilers a third of a new node's CPU time. A prototype sent each prepare with the current time as the batch's start, which
avoids the confirmations. With eight batches of 1,000 partitions in flight on three shared cores, it reached 3.4, 6.2 and 5.8 a second, alternating with 3.4, 4.6 and 4.7. It was not kept: a slow
batch would take effect seconds in the past, which shortens its TTLs.

Warm nodes do not have that gap. Three of them on six quiet cores, with one view and four batches of 1,000 partitions in flight, took 14.2, 11.6 and 14.0 a second, alternating with
9.3, 9.7 and 10.0 for 0.3.0. None failed. That preceded the wait for predecessors. With it, cold nodes that could use all 32 cores of a busy machine had 8 and 8 timeouts in their first 4 s, against 3 and 8 for 0.3.0,
and neither had any afterwards or with batches of 5,000 rows.

## Simulation

400 seeds of `--workload transactions`, from seed 1000, on the first version: 887,532 acknowledged writes, 148,665 committed conditional
batches, 693 checked backups, and no wrong answer. In seed 1191 of `two_dead_nodes`, a replica move did not finish in time:
with that seed's tiny chunks, each round of its snapshot copy took up to 43 s. The current version passed 70 seeds, from seed 2000.

## Comparison with 0.3.0

Three `1g` nodes and two sessions of the Java driver shared four cores of a busy machine, with data in memory. The versions alternated
twice, and each load ran for 2 or 3 s. All JVMs used `-XX:TieredStopAtLevel=1`, because compilation otherwise dominates so short a run.
The figures are successful requests per second, and show only large differences.

| Batch | In flight | 0.3.0 | Transactions |
| --- | --- | --- | --- |
| 3 new partitions | 32 | 562; 951 | 1,088; 1,102 |
| 3 partitions, one of them hot, different rows | 64 | 598; 710 | 754; 850 |
| The same 3 cells | 300 | 349; 395 | 650; 721 |
| The same, half of them single writes | 300 | 721; 812 | 1,126; 1,148 |
| 1,000 partitions | 1 | 3.1; 4.4 | 5.2; 6.2 |
| 1,000 partitions | 8 | 5.8; 7.1 | 5.0; 5.8 |
| 5,000 rows in 2 partitions | 4 | 10.3; 9.6 | 8.2; 9.4 |
| 900 KB in 9 partitions | 16 | 22.3; 24.7 | 20.3; 29.4 |

In one earlier pair with the default compilers, the first version reached 2.4 batches/s of 1,000 partitions with 8 in flight, and 5 timed
out; 0.3.0 reached 5.3 without errors. That led to the rank bound for each partition, and to 64 prepares at a time instead of 128.
The two were not measured separately, or with those compilers. In that pair, uncontended batches reached 241/s, against 373 for 0.3.0.
