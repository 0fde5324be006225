# Sending one witness its entries late

## Problem

On 60 nodes few messages share a socket write, and the loops take 60% of the CPU time. Of a write's four appends and four acknowledgements, half are those of witnesses, although the three replicas are a majority.

## Options

The savings are from a model of the socket writes on 60 nodes at 2,500 writes/s each, which gives 6.4 for a write. Half of the saving is assumed for one witness.

| Option | Socket writes | A commit waits for | One slow voter | Needs |
| --- | --- | --- | --- | --- |
| Both at once, as in 0.5.0 | 6.4 | The third of five syncs | No delay | |
| Both deferred, and sent after a hedge | 4.3 | The slowest of three | The hedge, and one more round trip | A timer for each group |
| **One deferred** | About 5.3 | The third of four | No delay | The existing ticks |

The second was not built. On [60 machines](sixty-machines.md) the median write took 12 to 44 ms, so a hedge of 2 ms would always fire, and a longer one would be part of the p99.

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
