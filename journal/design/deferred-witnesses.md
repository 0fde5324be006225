# Sending witnesses their entries late

## Problem

On 60 nodes few messages share a socket write, and the loops take 60% of the CPU time. Of a write's four appends and four acknowledgements, half are those of witnesses, although the three replicas are a majority.

## Options

The savings are from a model of the socket writes on 60 nodes at 2,500 writes/s each, which gives 6.4 for a write. Half of the saving is assumed for one witness.

| Option | Socket writes | A commit waits for | One slow voter | Needs |
| --- | --- | --- | --- | --- |
| Both at once, as in 0.5.0 | 6.4 | The third of five syncs | No delay | |
| Both deferred, and sent after a hedge | 4.3 | The slowest of three | The hedge, and one more round trip | A timer for each group |
| **One deferred** | About 5.3 | The third of four | No delay | The existing ticks |

The second was [built later](#both-witnesses). On [60 machines](sixty-machines.md) the median write took 12 to 44 ms, so a hedge of 2 ms would always fire, and a longer one would be part of the p99.

## Decision

A leader sends the more distant witness its entries with the heartbeats, every 150 ms, and so in the same socket write. Deferring the nearer one could make a commit wait for the farthest site.
It does so only while all five voters are connected, verified and caught up, the membership is settled, and it caches under 128 KiB. A commit that takes a whole tick ends the deferral, so two voters that become slow together delay writes by up to 100 ms.

The commit rule and the messages are unchanged, so it needs no feature version. The Raft simulation defers for the seeds in which replicas know their connections.

## Result

Twelve nodes of one core at 10,000 writes/s, with the variant [switched in the running nodes](pacing-by-load.md#method). CPU µs a write (range of four windows), and the median write in ms:

| Turns | Both at once | One deferred |
| --- | --- | --- |
| By load, about 1 ms | 532 (509-553); 5.8 | 532 (513-547); 6.0 |
| 0.5 ms | 668 (626-693); 4.1 | 634 (628-653); 4.2 |

**No gain beyond the noise is shown.** With eleven peers and long turns, most messages share a socket write anyway. The gain on 60 nodes, for which it was built, is only modelled.

## Both witnesses

On 60 machines the network's CPU time follows the number of packets, so the second option was built after all, for clusters of over 13 nodes. The nearer witness is *hedged*: it also waits for the heartbeats, unless a commit is late.
A witness that is nearer than a replica is never hedged, so a commit waits for no farther site than before. The commit rule is still unchanged.

| Question | Choice | Why |
| --- | --- | --- |
| The timeout | Twice the median of a shard's commits, from 2 to 40 ms | A fixed one always expires in a busy cluster, or adds to an idle one's p99 |
| The timer | One queue for a shard, which skips committed entries | A timer for each group would wake the loop as often as the saved messages did |
| After a timeout | The witness gets the pending entries, and stays hedged | The first version ended the hedging until the next heartbeat. In the simulation 4% of the commits are late, so the witness of a busy range still got 455 messages for 500 writes |
| A replica that stays slow | Three timeouts in a row pause the hedging, for up to 64 heartbeats | Pausing after any two that were close together left 202 to 300 messages: late commits come in pairs |

One simulated run each, of 24 nodes with one shard, 256 ranges and one view. It counts all messages between nodes; CPU time was not measured.

| Writes/s a node | Witnesses deferred | Messages a write | Of those, Raft batches | Write p50; p99, simulated ms |
| --- | --- | --- | --- | --- |
| 500 | One | 11.3 | 9.1 | 2.3; 4.3 |
| | **Both** | 9.4 | 7.3 | 2.7; 5.0 |
| 2,500 | One | 7.9 | 5.9 | 2.6; 4.5 |
| | **Both** | 6.2 | 4.2 | 3.0; 5.2 |

**The cost** is that a commit waits for the slowest of three syncs instead of the third of four, and for the timeout and one more round trip if a replica stalls.
`HedgedWitnessTest` kills two voters while neither witness has the last acknowledged writes, and the Raft simulation runs 200 seeds of faults and old disks with hedging.

Reports of all chains in one message were again not built. They already travel in the Raft batches, and handling them takes 3% of the loops' time on 60 machines, which is mostly cache misses in each range's objects.
