# Late writes without backdating

A write is *late* if a later write of its client to one of its rows, its *overtake*, precedes it in a log. A *foreign* write is one of another client, or one with conditions.
Testers showed 19 scripts in which a late write gave a wrong answer, most with equal clocks. The simulation had shown none, because its transaction clients never pipelined.

## The oracle came first

`SerialOrderSearch` looks for an order of whole writes that explains the stored rows and the results of conditions, and keeps real time and each client's order on shared rows. `Invalid` excludes all attempts of a write.
`PipelinedHistoryTest` feeds it short histories on the real range and transaction code, with duplicates, skewed and changing clocks, evictions and stalled coordinators. It still shows that feature version 6 fails.
It also has list appends, and reads between the writes, except while a write may be late. The workload `pipelines` of the cluster simulation adds elections and restarts, but has neither.

Each of 32 rules and guards was disabled in turn, and a scripted test failed for each. Two got their test for that: `WriteOrder.limitIssueTime`, which only lists depend on, and a reservation's report for another client.

## The rules

1. **A late write to one partition goes just before its first overtake, by log index** (`LateWrite`). It is refused if a condition or `USING TIMESTAMP` has used its cells since, or if both a foreign write and an earlier one of its client have followed.
2. **A batch takes effect at its rank, and never overrides its client** (`PartVoter`, `OrderVotes`). A late one commits only if every foreign write that it follows is older than its issue: by 2 s, the tolerance of clocks, or [as all nodes confirm](#asking-all-nodes). If that fails, it omits the parts that its client has overwritten.
3. **A batch inherits the foreign writes of its client's earlier batches on its rows,** and waits for the undecided ones.
4. **Unknown is never timely.** A write with an evicted overtake has rule 2, with the stamps and per-partition bounds in place of the records. So has a write of several rows that precedes a batch.
5. **The jar's attempts are decided once,** refusals included, as are the Node driver's refusals (`DecidedAttempts`).
6. **An ordered session has sequence numbers,** and fences a `TRUNCATE` that timed out.

## Why the issue, and not the overtake

A prototype compared two ages, each from one clock: that of the overtake, and that of the last foreign write. It needs no bound on clocks, but it leaves a cycle. Let a client issue W, L, Y and Z, where neighbours share a row.
Z is applied, then a foreign write G, then L and Y, and last W, which replaces G in a row that only W has. Y is late, but follows no foreign write. W is late, but G is older than its overtake L. Both commit, and W, L, Y, Z, G is a cycle.
Only W's own issue bounds all that it must precede. No node sees a delay on the network, so the only lower bound of that time is the client's timestamp less the tolerance.

With that bound, ages add nothing. Absolute times also need no rule for a change of leader, and do not creep forward as ages do, by a round trip with each inheritance.
The price was a refusal after a foreign write that was acknowledged up to 2 s earlier.

## Asking all nodes

A cycle needs a foreign write that follows some later write Z of the client. Nothing follows Z before Z has reached a node. So the bound need not be W's issue: the first arrival of any write of its client with at least its timestamp will do, and the nodes know that.

Each node keeps, for each writer, the greatest lead of a timestamp over its monotonic clock (`ArrivalLog`). A coordinator that would refuse a write, or make it wait, asks all members for that lead and their cluster time (`ArrivalSurveyor`).
The bound is the lowest time, less 9/7 of the round trip and of the arrival's age, so it holds for any offset of the client's clock and the tolerated drift of the nodes'. If a node is silent, unsynchronized or just restarted, the 2 s remain.
A range cannot ask during apply, so it returns a write to one partition to its coordinator, which sends it again with the bound.

| Option | Verdict |
| --- | --- |
| A smaller tolerance | Wrong for a client whose clock leads by more, on a connection that hides as much delay. `LateBatchTest` has that case |
| A request that can only follow a response, as on a reused stream id | Drivers take the timestamp before the stream id, so the best sample would be the one that waited longest in the client |
| A challenge, for a round trip | Python and Node resend the old timestamp, and Java's new one reorders the write |
| The jar declares the last cluster time that it has seen | Sound, but no help for the stock drivers |
| Ask just before the refusal | Left 20% of the back-to-back turns refused, because 2/7 of the batch's own latency is lost |
| Ask with the first contended vote, and keep the last 16 answers | Chosen: 9% |

**A wrong guess:** that an answer stays true. In 1 of 12,000 histories, a range's clock stepped back after the early round, and a concurrent batch then looked old. So a round must follow the last vote, and earlier answers count only
if no node's offset has changed since. The figures below are from before that change. A write to one partition still trusts its bound for the moment until it is sent again.

The stock Java driver ran on three nodes that shared four cores with it. Three sessions took turns on four rows, with eight pipelined writes in each turn. Each figure is one run of 5 to 8 s.

| Workload | Failed before | After |
| --- | --- | --- |
| Turns of batches, with a pause of 0; 20; 200 ms | 30%; 35%; 28% | 9%; 0; 0 |
| The same with half single writes | 25%; 26%; 21% | 7%; 0; 0 |
| 3 sessions at once, 2 of 8 rows; of 100 | 11%; 2.3% | 11%; 1.2% |
| 300 threads on 2 of 8 rows, while other sessions contend for other rows | 769 of 1,504 timed out | 0 of 4,399 |
| The same, 100 ms after another client has written the rows | 308 of 1,745 | 0 of 3,295 |

With the client jar, 6% and 4% of the turns without a pause were refused, and none with one. The other session's last write is then within a round trip of the issue on these saturated cores.
A tester's script that issues the late batch right after the other client's answer still got 137 of 150 refused, beside other load.

## Closing the chain

A timely batch behind an undecided one of its client cannot know what that one follows, so a late third batch would inherit too little.

| Option | Verdict |
| --- | --- |
| Mark the timely batch as following a foreign write | Refuses one client's pipelines |
| A register for each client, in one range or beside the rank reservations | A late write to one partition cannot ask it during apply |
| Every batch polls until its client's lower parts are decided | The prototype was 15 times slower with 200 in flight |
| The vote waits in the range, and the entry of the last decision answers it | Chosen, with two exceptions |

A batch does not wait for one with the same rows, because it finds the same writes itself. Nor does it wait for one that has stored what its other parts follow, which a batch does once only one part waits. So a hot row forms no chain.

**That alone collapsed.** A tester ran 300 threads of one session on 2 of 8 rows, and 62% of the batches timed out. So each rank reservation now reports the last foreign write that its batch has met, and returns the
highest report of all lower ranks. If that is older than its issue, a batch has nothing to inherit and does not wait; none of 3,626 then failed. A batch that arrives later and
ranks lower must report for another client, so the value was at first one for the cluster, and any client's conflict brought the chain back. Each prepare now names the writers whose intents it meets, and the ranges keep 1,024 values (`WriterTimes`).

**The first version deadlocked.** A transaction that met nothing at its prepares saw later arrivals below its confirmed rank, and waited for them while they awaited its optimism. They rank above it in the end, so it now ignores those votes.

## Costs

The stock Java driver ran 8 threads for each session on three nodes, which shared four cores of a busy machine. Each figure is one run of 6 s.

| Workload | Refused: 0.4.0 | Now | Rate against 0.4.0 |
| --- | --- | --- | --- |
| Updates of 4 rows, 3 sessions | 0 | 0 | |
| With 10% conditional ones, 1 session | 0.4% | 1.0% | |
| Batches of 2 of 8 rows, 1 session | 0 | 0 | 1.0 |
| The same with 3 sessions; of 100 rows | 0; 0 | 10%; 1.1% | 0.7; 1.0 |
| 3 sessions on the same rows, or on a hot row and a new one | 0 | 0 | |
| 1 session with 200 threads: 2 of 8 rows; a hot row and a new one; the same rows | 0 | 0 | 0.24; 0.42; 0.53 |

The rates are from before the reservations reported foreign writes, and the refusals from when those counted by row instead of by cell. None timed out at the driver's 2 s. Where clients took turns on three partitions and pipelined within each turn, 3 to 5% of the writes were refused. Each record is about 6 to 14 bytes larger.

Against 0.4.0, build 9d1a1cc3 ran three alternating times on six nodes with 12 cores, for 5 s each (`scripts/lib/WritePatterns.java`). It has other fixes too. No request failed.

| Operations/s | 0.4.0 | 9d1a1cc3 | Median CPU time |
| --- | --- | --- | --- |
| `logged-2` | 6,469; 7,675; 6,061 | 6,179; 5,218; 4,912 | +26% |
| `logged-10` | 2,559; 2,300; 2,019 | 1,868; 1,726; 1,843 | +33% |
| `logged-1000` | 14.2; 13.9; 13.5 | 10.7; 10.4; 10.8 | +36% |
| `partition-10` | 10,579; 10,927; 10,251 | 10,599; 10,574; 10,681 | Equal |

The main job in memory at 40,000 writes/s had a write p99 of 12.2, 17.4 and 11.8 ms, against 17.3, 13.8 and 14.4, and took 201 to 212 µs of CPU time for a write, against 202 to 219.
In a step of 5 s at 25,000 writes/s, it took 12% more.

## What remains

### Refusals

- A late batch is refused for a foreign write within about a round trip before its issue, or within the difference of the nodes' cluster times, because no stored time says whose clock it is from.
  A foreign batch [counts from its decision](../bugs/write-order/false-refusals-of-late-writes.md#turns-without-a-pause), which leaves about 0.6% of the back-to-back turns refused.
- A client's own conditional batch is foreign in all its partitions, which [refuses its other threads' list appends](../bugs/write-order/batches-refused-beside-own-condition.md).
- Hundreds of one session's batches still wait for each other while another client writes their cells.
- A late batch is refused if a foreign write has followed its overtake and replaced all its other cells, although it could succeed without effect (`ConcurrentBatchTest`). The partitions would have to agree that they have met the same write.
- With the jar, a write is refused if its overtake is evicted and a foreign write has followed (`ChallengedWriteTest`). Its stamp could also be that of a write which a fast leader had acknowledged before the issue.
- **List edits without a client id.** On cold nodes with saturated cores, 14 of 1,800 pipelined appends of new Python sessions were `Invalid`, and none of 17,980 once the nodes were warm.

The last has two legal histories with equal inputs. In one, a session sends W and then Z, and W stalls for d in the client or before the node reads it, as its connection's first request. In the other, Z is acknowledged, and a second host behind that address,
whose clock is slower by d, sends W on a new connection. The first needs `[W, Z]` and the second `[Z, W]`, so only a refusal is right in both. The two cases of `ListOrderTest` have that one input.
More samples do not help if the connection is always late: [trusting them](../bugs/write-order/unknown-order-counts-as-timely.md) gave 31 wrong lists. Neither a challenge nor asking all nodes bounds a stall that precedes the socket.
One signal is untried: an address with a single control connection in the whole cluster has a single clock. It would not help a host with several processes.

### Wrong answers

A second model's [verdicts](#a-second-models-verdicts) follow, and then the [prototypes](#prototypes-of-those-fixes).

| Case | First history | Second history | What a fix must refuse |
| --- | --- | --- | --- |
| A conditional write of a stock driver follows its client's later conditional one; with Python, a plain one | The client pipelines W and Z | Two threads or processes await them, or a custom clock steps back | Awaited writes: 71 of 1,500 for Java's threads, 47 of 304 for Python's processes. [The jar's merge](../bugs/write-order/late-conditional-write.md) would lose a conditional write after such a step |
| A condition fails because of its client's later write, or for lack of its earlier one | The same | Threads compete by conditions | The losers, or the winner, of each such race |
| A read between an overtake and its late write misses that write | Z is alone, so the read must be answered | W is in flight | W, since no order has Z, the read, and then a part of W. One session's pipelines would fail whenever anyone reads their rows, and each read would need a replicated mark |
| Timestamps step back | W was delayed | W follows Z's answer, after a step | Every write that arrives after the answer to a later one, as [those of preempted threads do](write-order.md#one-writer-with-falling-timestamps) |
| `USING TIMESTAMP` below a tombstone of over 10 days | The row was deleted, and its tombstone purged | The row never existed | All old timestamps in a table that has purged one, so every backfill and import of a table with deletes or TTLs. Otherwise tombstones must stay for good |

- A range delete that is itself late shares a row with every write of its partition.
- Two writes of a client have no order in a row where it overwrites the second again, if a foreign write makes the batch omit that part.
- Without the jar, a write can follow a foreign write if its [evicted overtake](../bugs/write-order/evicted-overtake-in-other-cells.md) has changed only other cells.
- A client whose clock is over 2 s ahead, and whose delay no node can see, gets too late a bound.

### A second model's verdicts

It wrote none of these rules, and checked them by reasoning. An argument holds if equal inputs need different answers. If a refusal is right in both histories, and meets only concurrent writes to one row, the argument is one of cost.

| Case | Verdict | Fix left to try |
| --- | --- | --- |
| Python's appends | Holds: no order is right in both histories, so the refusal is | The count of control connections, for a host with one process |
| Conditional order | **Only a cost.** Concurrent threads permit either order, so the pipeline's order is right for them too. Only a clock that steps back needs the other, and its write arrives after the answer to Z | Use the jar's merge if W arrived before Z was answered, and otherwise refuse. The 71 of 1,500 are from a rule without the merge; with it, the jar had 0 of 7,281 and 77 of 4,212 |
| A condition that fails for a later write | **Only a cost.** `Invalid` is right in both histories, and meets only the race | Refuse a late write whose condition fails on a cell that its overtake has changed |
| A read between the writes | **Only a cost.** When W arrives, the cluster has served the read in one history and not in the other | Refuse W's remaining cells after a read of its row. That needs a mark from the replica that served it |
| Timestamps that step back | Holds for the refusal of a long delay: no order is right in both. The silent loss after a short step is **only a cost** | Refuse a write that arrives after the answer to a later one of its cell, unless its driver declares a monotonic generator |
| Tombstones after 10 days | **Only a cost.** The inputs differ, and the range has discarded the difference | Keep the highest purged timestamp and a filter of the purged keys, and refuse only an older write that matches |

`OvertakenWriteTest` has expected failures for conditional order, the read and the step, and `ExpiryTest` for the tombstone.

### Prototypes of those fixes

Each ran with the stock Java driver on three nodes that shared four cores with it, once, and the loads for 4 or 5 s. None was kept, because each refuses awaited writes or plain pipelines, or leaves the wrong answer.

| Case | Prototype | Wrong: before; after | Newly refused |
| --- | --- | --- | --- |
| Pipelined pairs with `IF EXISTS` | Refuse the overtaken write | 1,696 of 5,110; 0 | 31% of the pairs. Of 8 threads that await their writes to 4 rows: 638 of 6,037 with `IF EXISTS`, and 147 of 4,997 attempts to take a lock |
| | That, with the jar's merge by the estimated issue time | The same; 0 | No pair and no `IF EXISTS`, but 154 of 5,439 attempts to take a lock. The [earlier merge](overtaken-writes.md#still-open) by that estimate lost conditional writes after a step |
| | Only the merge, if the write arrived before its overtake was proposed | 31%; 15% | None |
| A step of 30 ms between awaited writes | Take the arrival for the issue time | 60 of 60; 0 | Those 60. With the default generator, 362 of 5,968 writes of 16 threads on 4 rows, and 225 of 2,512 pipelined pairs |
| A read between the writes | Each read leaves a mark in the log, emulated by a failing condition | 428 of 8,878 reads saw the later write alone; the earlier one is then refused | 214 of 4,897 pairs without conditions. It does not cover view reads |
| A purged tombstone, with a lifetime of 2 s | 4,096 hashed maxima of purged timestamps for each table in each of 8 ranges | All 1,000 replays were refused | Old timestamps for rows that never existed: 12 of 500 after 1,000 purged rows, and 471 of 500 after 100,000 |

Untried for conditional order: merging if the overtake was still uncommitted when the late write was proposed.
