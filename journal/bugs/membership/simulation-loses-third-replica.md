# The simulation can take all three replicas of a range with witnesses

**Found by** a sweep: `scripts/simulate --scenario witness_two_lost_disks --seed 920149 --workload indexes` at 6a2e256cd. It failed again on replay. Open, and the scenario is unchanged.

**How it showed.** An automatic repair failed with "base range 5 has no majority of matching replicas", 100 s after the last fault. No check reported a wrong answer up to then.

| Time | Range 5 |
| --- | --- |
| 4.7 s | The simulation plans the loss of two replicas' disks |
| 5.6 s | It kills the third replica, whose log ends at index 77. The others suspend it, and continue to index 139 |
| 9.1 s | Both disks are replaced |
| 12.4 s | The third replica returns. From 13.5 s on it reports that a witness no longer has the entries after 77, and from 24.8 s on the other one too |

At the end, the witnesses' logs start after 93 and 139. No node has the entries from 78 to 93, so their writes are lost, and the range serves nothing.

**Cause.** These are three losses, one more than the layout tolerates: [a replica that needs a snapshot after an absence counts as one](../../../docs/guarantees.md), and [a witness may drop what two replicas hold](../../design/witnesses.md).
`ReplicaFaults.loseTwoDisks` does not exclude a crash of the third replica, and the final checks still expect recovery. So the product kept its documented promise, and the scenario exceeds it.

**To do.** The scenario should either delay the loss until each range would keep a recoverable replica, or expect the wait and check that the range serves no old row.

**Also seen.** No member's `QuorumStatus` of that range had a wait cause, because a witness leads it. Whether `rangeview status` names the remedy in this state was not checked.
