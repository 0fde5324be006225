# Detecting an old disk

## Problem

Raft assumes that a synced write stays. A node restored from a backup or a VM snapshot breaks that: it has forgotten
votes and acknowledged entries, and with one lagging follower it elects a leader that lacks committed data. In the core's
simulation, trusting such disks fails 241 of 2,000 seeds: 145 stale reads, 61 diverged state machines, 21 groups without
progress, 12 terms with two leaders and 2 log mismatches.

An old disk looks like a good one from the inside, so only peers can tell. There are two layers: detection, which removes
the node, and an unverified state, which keeps Raft safe until detection has had its chance.

## Detection

| Option | Verdict |
| --- | --- |
| Peers keep the highest sync count, and compare it with the count at start | An old disk that runs unseen for a while and restarts has a higher count again, and passes |
| The same, and the node reports its count at start until all its groups are verified | One group without a majority would freeze the count, and hide later rollbacks |
| Peers keep (incarnation, sync count), and the node looks that up in its own list of starts | Chosen. It asks whether this disk ever passed through that state, however long it has run since |

The first two were rejected by reasoning; `OldDiskTest` holds the counterexample to the first.

- Every Raft batch carries the sender's version, its record of the recipient, and the last record that it has checked:
  about 35 bytes. So the exchange survives any loss, and a peer replaces its record only after the node has checked it.
- The node judges itself, and stops with a `CorruptionException`; the server then sets the data aside and rejoins with a
  new id. A delayed message holds an older record, which is always in the history, so it cannot cause a false report.
- A start is synced before it is announced. Otherwise a power loss just after a start would look like an old disk.
- Followers do not normally talk to each other, but the other follower is the only witness once the leader is dead. So
  a new count goes to all voters within 300 ms, and they save it within another 600 ms.
- Saving a peer's count is itself a sync. If that raised the reported count, an idle cluster would sync forever, so
  only syncs of group data are reported.
- Each shard keeps its own records. A shard's groups acknowledge only through that shard, so nothing is shared or locked.

## The unverified state

Every replica starts unverified, founders too, because a deleted log looks like a first start.

| Way to become verified | Mechanism | Time in simulation |
| --- | --- | --- |
| A leader catches it up | A quorum confirms the leader after the request. The replica must then hold the leader's last index | under 400 ms from the start |
| All voters answer | An election or confirmation counts unverified replicas if every voter agrees | one election |
| A voter is missing | A majority, and every reachable node, vouches for the disk | 1 s; 4 s if a node is connected but takes no part |

- I first planned a separate recovery protocol for a whole-cluster restart. It turned out to be one line in the quorum
  rule: a majority of verified voters, or else all voters. A unanimous winner has the most recent log and term by the
  ordinary vote rule. That holds for five voters and for both halves of a joint membership.
- The target is the leader's last index, not its commit index. The leader may still count an acknowledgement that the
  replica has lost, and commit on it later.
- The leader keeps two values per follower, the highest reported and the highest reported while verified. With one value
  and a flag, a delayed message from before the restart would make a later unverified acknowledgement count.
- A vote is never granted twice, even to the same candidate, which might have lost the entries that it sent in that term.

The core's simulation restores old disks one at a time with no detection at all, and passes 22,000 seeds.
`HostSimulationTest` runs the real log and wire format with power losses, and requires that the restored node, and no
other, is reported; it passes 1,000 seeds. Its first version only checked for false reports, and passed 300 seeds with
detection switched off, because the unverified state hid the damage.

## Limits

- A disk that loses only its last second of synced writes, while the only other copy is dead and the remaining peer has
  not heard of those writes, is two lost copies. The same holds for older writes if no surviving peer heard from the node
  after them, as during a partition.
- A sole voter needs nobody's agreement. An old disk from the time when it was the sole voter leads its groups until the
  first message from a peer that knows better.
- With five voters, a forgotten vote can count twice if its candidate is cut off from the node and is still campaigning
  after the node has restarted and caught up from the previous leader.
- A report cannot tell which side is the exception. If all nodes are restored from backups of different times, every node
  whose backup is older than a peer's record sets its data aside. Take such backups with the cluster stopped.
- The history holds 32 starts. A record from before them is compared by its count alone.
