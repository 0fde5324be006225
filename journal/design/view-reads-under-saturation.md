# View reads fail on saturated nodes

**Found by** benchmark and fault runs, and reproduced in `SaturatedNodeTest`, whose slow simulated core need not have the same causes as a
real machine. Its three cases of view reads pass only with the later [dispatch window](dispatch-window.md).

Traces of those cases showed two mistakes, which are fixed.

| Cause | Fix | Test |
| --- | --- | --- |
| Replicas with proofs of 2 to 3 s declined one after another, each after a wait in its queue, until the read had timed out. Any of them could have answered | A repeated read stops asking for a recent proof after 250 ms | `DeclinedViewReadTest` |
| After a death, the healthy node counted the round trip to its overloaded only peer as its own delay, and declared itself slow | The round trip counts only with two peers | `NodeHealthTest` |

Failed reads for each of the first three seeds, as each change was added:

| | Partition, of 400 | Death beside a slow node, of 100 | `SERIAL` in a bulk load, of 100 |
| --- | --- | --- | --- |
| Before | 42, 18, 20 | 24, 73, 58 | 71, 66, 78 |
| **Both fixes** | 6, 3, 3 | 27, 77, 68 | Not run; neither applies |
| A read index may take 4 s instead of 0.5 s | 2, 1, 3 | 13, 73, 68 | 79, 70, 73 without the second fix |
| A `SERIAL` read waits 1.75 s instead of 1.3 s | | | 69, 78, 66 |
| The least limit of a coordinator's writes is 16 instead of 512 | | 3, 0, 0 | 32, 46, 31 |
| That limit is 4 | | 4, 0, 0 | 4, 3, 3 |

**The remaining cause** in the last two cases is that least limit: admitted writes queue for seconds on a node's only core, in front of Raft
messages and proofs. A limit of 4 was not kept. Reads still failed, and the bulk load fell to 40% of its rate. By reasoning, an election or a slow
sync would lower the limit too, and refuse writes that succeed today.

**Other attempts without a gain.** Counting proof ages from 0.6 s or 0.1 s as lag gave 79 to 90 failed `SERIAL` reads, because a refusal at apply costs
almost as much as a write. Declining before the read enters the worker queue gave 6, 4, 3 in the partition, and letting one slow decline end the
first round of all reads for a second gave 19, 9, 6.

**Waiting longer does not help a `SERIAL` read** within its request timeout of 1.8 s. These are single runs of seed 1, all but the first with 4 s for a read index. None was kept:
the Java driver gives up after 2 s, and waiting reads slow the load.

| | Failed reads, of 100 | Started writes |
| --- | --- | --- |
| Unchanged | 79 | 464 |
| It waits 1.75 s at one replica, without attempts at the others | 71 | 339 |
| It waits 1.75 s, and urgent probes are 400 ms apart | 73 | 385 |
| Its wait and timeout are 3 s | 36 | 254 |
| They are 6 s; the last reads may not have ended | 0 | 201 |

**Cost.** After one slow attempt, a read may get a replica that is up to `max_staleness` behind although the third is fresher. With one
reachable peer, a node does not notice that its own link is slow.
