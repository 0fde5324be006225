# The fenced survivor

## Problem

Replica B stops and is [excluded](old-disk-detection.md), A dies, and B returns. B cannot count again without A, so the range has no leader until A returns or an
operator runs `confirm-disks`. Every view needs a proof from every range, so all view reads were refused meanwhile. An [earlier shortcut](../bugs/membership/disk-proof-accepts-old-disk.md)
trusted B's disk, and lost writes.

The exclusion is already a fence. With B excluded, the survivor C is in every quorum, so nothing can be committed without it. `FencedSurvivor` has the rules under which it serves reads.
Writes stay refused: a commit of B and C would be lost if C returned from an old disk beside A.

## The end of the survivor's log

A follower learns of a commit after the client does. So it must serve entries beyond the commit index that it knows.

| Option | Verdict |
| --- | --- |
| Apply the whole log, committed or not | The first design. A leader sends entries before it has synced them, so an entry can be on C's disk alone. If C is then excused or restored, a visible write vanishes, and C's store holds an entry that the log must replace. Streams and the archive would need a second commit index |
| The leader answers only after the follower has confirmed the commit index | One more round trip for each write, also between sites, and two more messages. The former leader still cannot know what its follower has served |
| **The leader of a bare majority sends only what it has synced** | Chosen. An entry that C has synced is then committed by the ordinary rule, and C only does the counting. Nothing above Raft sees an uncommitted entry. While a range has a bare majority, a write waits for two syncs in turn instead of in parallel |

A former leader needs none of this: it knows its commit index.

## Two survivors

A and C can both be alive behind a partition, with B between them. A serves at its commit index, and C at the end of its log, so a write in flight could be read at C and then missed at A.
The first design and its model checked only acknowledged writes, and missed this.

| Rule | Covers |
| --- | --- |
| C raises its term before it commits. A serves only in the term that it led | A leader that was merely paused, and A as a survivor, once B has passed the term on |
| C refuses base reads of the partitions that those entries changed (`InDoubtRows`) | The same after B has lost the term with its disk. No rule that relies on B's memory could |

The cost is that the few partitions in flight at the leader's death cannot be read from the base table until the range has a leader. Their view rows can: view reads are not monotonic anyway.
Change streams and backups still need a leader, because a cursor from C would look expired to A.

## A reverted survivor

The running time that reveals [a memory snapshot](../bugs/membership/memory-snapshot-counts-in-majorities.md) is lost when B restarts and hears no other node. A reverted C would then be verified, fenced and stale.
So each report has its sender's wall clock, and C ignores one that is a second ahead of its own monotonic clock plus its wall clock's offset from before the exclusion. Clocks that differ by that much disable the rule, which costs only availability.

## The planned stop

The rule needs B's exclusion, which came 3 s after its stop. A node that gets SIGTERM now asks its leaders to exclude it, and waits for that (`PlannedStop`). If another voter has just died, that one is excluded instead, and writes continue too after the restart.

- The first version took the announced `NodePhase.STOPPING` as the request. That report ends with the connection, while the node's last replies are still recent, so the leader ended the exclusion at once.
- It also excluded nodes that only hand over their leaderships. The request is now a Raft message of feature version 8.
- Suspension required the other voters to hold the commit index. Beside a stopping voter that still acknowledges, a slower one seldom does, so it needs only the commit index of a heartbeat ago.
- The slower commit of the exclusion made `ReplicaReconciler` restart its wait before a leadership transfer, which delayed the balance after a death by 2 s. Only a move restarts it now.

## Checks

`FenceScenario` runs the production `RaftNode` with three and five voters, witnesses, moves, partitions, pauses, and old disks or excused voters. Each rule was removed in turn, over 1,500 seeds:

| Removed | Failing seeds | Also fails |
| --- | --- | --- |
| Nothing | 0 | |
| The leader sends only synced entries | 14 | |
| The survivor is verified | 1 | `servesNothingFromAnOldDisk` |
| A bare majority | 4 | `servesNothingUnlessTheReturningVoterWasExcluded` |
| Exclusion, rather than suspension | 0 | `servesNothingAfterOnlyASuspension` |
| The survivor is counted | 0 | `excludedVoterServesNothing` |
| No joint membership | 0 | `jointMembershipHasNoBareMajority`, which shows no violation |
| Reports of a majority | 351 | `servesNothingWithoutAMajority` |
| The higher term | 75 | |
| A counted voter's log ends at the commit index | 1 | |
| The other counted voters have synced the entry | 0 | `replicaServesTheEntriesThatAWitnessHoldsToo` |
| Entries beyond the known commit index | 50 | |

The cluster simulation's `fenced_survivors` passed 60 seeds with all workloads, in which 74 of 154 failures ended with a survivor serving.

On real processes under checked load, one run each, without a violation:

| Case | Result |
| --- | --- |
| Nine nodes; one dies while a rack is stopped, and the rack returns | 1 of 2,828 view reads and 1 of 2,827 base reads failed. 32% of the writes did, until `confirm-disks` |
| SIGTERM | The exit took 0.6 to 1.1 s; 3.0 s just after a death, and 5.1 s for a rack on four saturated cores |

The two syncs in turn [cost about 1 ms](two-failure-rules.md#two-syncs-in-turn).

## What still waits

- Writes, and views while B is down.
- Reads of [values that have expired](../bugs/write-order/fenced-read-hides-renewed-lease.md) since the failure.
- A *crash* of B within about 4 s of A's death, a restart of C, and a power loss of all nodes.
- Five voters, if the dead leader's last entry reached only a witness, and not both stopped voters return.
