# The replacement's log

## Problem

A range with [witnesses](witnesses.md) acknowledges a write once two replicas have synced it. After two deaths it refused writes until a further node had copied the whole range: 13 to 20 s for ranges of 80 MB, and a projected 27 minutes at 6 billion rows.

## Decision

The replacement gets a `LogBase` as a witness does, and stores the log while its snapshot is copied (`ReplacementLogging`). The survivor accepts writes once it has passed its audit and that log has caught up.

| Whose sync counts | For the answer | For what witnesses drop | Verdict |
| --- | --- | --- | --- |
| Both witnesses | Yes | No | As durable, but one replica is no majority of the replicas |
| The replacement | Yes | No | Chosen |
| The replacement | Yes | Yes | The obvious change, because one function served both. The survivor's disk alone then loses writes: the replacement's log is useless without rows, and a returning replica finds a gap |

| Question | Options | Choice |
| --- | --- | --- |
| Where that log starts | The commit index; the base of the leader's log; the last index that another replica has confirmed | The last. The snapshot often opens before the learner joins, so a later start would need a second snapshot instead of a replay, which is those writes' second delta chain. The whole log can be gigabytes. A learner that joined before the second death gets the whole log |
| Who accepts the base | Any replica; only a learner without rows | The latter. One with rows may be about to be promoted, and would then count for the witnesses with a gap |
| When the survivor's state ends | A voter matches all that it has served; all that it had served a tick ago | The latter. Under writes the served chain is always ahead |
| The limit | None; the log's size limit, for all of a node's ranges | The latter, 0.5 to 4 GB. Writes are refused beyond it, as before |

## The shared log

The design overlooked that all groups of a node share one log. Entries that a witness must keep pin every later segment, with the entries of all other ranges, and `GroupRelocator` moves at most half a segment.
At the target load that is 30 GB in 27 minutes, and has no bound if the copy never ends, even after writes are refused.

`ChunkedRelocator` copies such a group in chunks to a shadow group, and one record then swaps the two. Appending the chunks to the group itself would truncate it, so a crash between two would lose synced entries.
A background worker reads them, because they are scattered over gigabytes, and the log's writer would delay every sync. The first version lost entries after a restart: recovery starts from a checkpoint that counts all earlier entries as released, and the swap kept that mark.

## Checks

`ReplacementLoggingTest` checks at each flush, under random faults, that two replicas have synced what is acknowledged, and that two with rows hold what a witness releases. The simulation's `replacement_logs` passed 50 seeds with all workloads;
in 29 of its 54 double deaths a replacement was logging when the snapshots resumed.

If the replacement also counts for what witnesses drop, all four tests of `ReplacementLoggingTest` fail, and so does [the simulation](two-failure-rules.md). `WitnessRelocationTest` cuts both witnesses' power between two chunks, and then needs their logs.

On six real processes with ranges of 250 MB, writes failed for 1.4 s after two deaths, against 5.7 s in 0.5.0, in one run each under checked load. The copy took 7 s.

Writes at first also waited for the survivor's scan of all small cells. The [audit](slice-digests.md) now follows them.
