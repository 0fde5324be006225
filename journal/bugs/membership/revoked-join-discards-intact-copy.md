# The removal of a joining node discarded the only intact copy

**Found by** an independent model tester (recovery), in the fix for [a dead joining node](dead-joining-node-not-removable.md).

**How it showed.** The founder lacked rows, and the second node died while `JOINING`. `remove-node` succeeded, and the table, refused until then, answered without those rows.

**Cause.** The guard read the replica's wait cause, in which "no majority" hides "damaged rows". It saw neither the marks of a dry run, nor undetected damage, nor a restart on an old disk.
The override then rebuilt the digests, as for `recover-range`.

**Fix.** Before any joining node gives up a range with two replicas, the other replica must pass `SurvivorCheck`: it has no known damage, its rows match their digests in a new scan,
another voter has confirmed each write that changed no row, and its disk is verified since its last start. The admin API answers 425 during the scan, and `remove-node` repeats the request.
Damage that the scan finds is repaired from the joining node as soon as that runs.

**Rejected.** A flag for known damage in the node's status: damage that nothing has read yet would still cost the intact copy.

**Limit.** The check and the removal are not atomic. Damage that arises after a range's scan is not seen by it, and can cost the intact copy. Once detected, it [stops a shrink](shrink-discards-intact-copy.md) that has not begun to change voters, and [the override does not accept it](../security/revocation-accepts-damage.md).

No check can close that interval. Take damage to a row just after its range's scan has read it. In one history it occurs before the removal commits, and in the other just after. No node reads the row in between, so
all nodes get the same input, and a second scan only moves the interval. The second history is the ordinary loss of a sole replica, which the operator has asked for. The first has the same outcome: the damage is refused
once it is detected, and the removal does not touch the unreachable node's disk. `SingleReplicaTest.intactCopyRestoresDamageThatFollowsTheSurvivorCheck` has the first history, and is expected to fail.

**Checked** by a second model: it holds. A row can change between its last read and the commit, however close those are, and nothing reports that. Scanning again would only shorten the interval.

**Tests.** The four `SingleReplicaTest` cases that name the survivor check, `JoiningNodeRemovalTest`, `StatusExchangeTest.pollsEachSurvivorCheckOnItsOwnNode`.
One of them fails for each of these when it is removed: the scan, the disk's verification, the wait for unconfirmed writes, and the admin API's call.

**Cost.** The removal first reads the copied ranges, at the rate of a restore. A founder that has restarted since the joining node died needs that node or `recover-range`. Status messages have one more list.
