# Two deaths beside a full disk stop a range with five replicas

**Found by** the simulation: `witness_mixed` with seed 100, [shortly after 1846032e8](../../design/two-failure-rules.md). Open.

**How it showed.** Two of five replicas died while a third had a full disk. The range waited for `confirm-disks`, which the simulation accepts only after an outage near a death.

**Not replayed.** That run's commit, workload and log were not kept. The seed passes with `totals`, which it draws, at 1846032e8, 8dd7e71e9 and f096e5cd5, and at f096e5cd5 with `shipments`.
So the cause below is that of a scripted history with the same symptom.

**Cause.** A replica that restarts counts again only after it has caught up, and a node with a full disk refuses the entries for that. So its exclusion lasts as long as the disk is full, not the usual seconds.
After two deaths, two counted voters remain. Only a majority of counted voters can end an exclusion, so free space does not end the wait.

| Before the two deaths | Afterwards |
| --- | --- |
| A full disk for 8 s under writes, without a restart | Writes continue: the replica was never suspended |
| A restart on a full disk, with messages from the start | Writes continue: it counted again, presumably because it caught up before it had measured its space |
| The same, without messages for its first 2 s | It is still suspended 16 s later. The range waits, also after the disk has space |

**Wrong guess.** Starting one of the two dead replicas does not end the wait: it has restarted too, and `status` names both.

**Why it is open.** The wait is the [safe rule](../../design/restart-beside-a-death.md) for an excluded voter. One fix would let a full node catch up from its disk reserve. That was not tried.

**Tests.** `FiveReplicaTest.continuesAfterTwoReplicasDieBesideAFullDiskThatGetsSpace` is expected to fail. `continuesWhenBothReplicasThatDiedBesideAFullDiskReturn` checks the remedy.
