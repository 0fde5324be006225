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
  about 43 bytes. So the exchange survives any loss, and a peer replaces its record only after the node has checked it.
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
| A voter is missing | A majority of the voters, a majority of the witnesses and every reachable node vouch for the disk | 1 s; 4 s if a node is connected but takes no part |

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

## Witnesses

The third way first accepted any majority of voters. The cluster simulation broke it once in about 590 disk loss runs: an
old disk and a lagging replica vouched for each other while the nodes that knew better were down, and a read missed
writes that had been acknowledged 13 s earlier. A peer that has not heard from a node since its disk was copied vouches
for the copy, however old. So each shard stores its witnesses, and a copy holds those of its own time (`WitnessSet`).

| Rule | Verdict |
| --- | --- |
| One peer vouches that the disk lists as reachable within the last 2 s | Does not fix the failing run, whose lagging replica died 120 ms after the copy. It also lists a peer that is connected but receives nothing, and a node that was last to stop lists nobody |
| A witness is a peer that echoes the sync count. It is dropped once another peer has known more for 2 s | Kept. A node that is alone or idle keeps its last witnesses |
| The node and its vouching witnesses must be a majority of the node and all its witnesses | Kept. The failing run had 2 of 4. One dead node never blocks this, unless it was the only witness |
| The stored set is frozen until that majority has vouched, or all groups are verified otherwise | Kept. Without it, an old disk replaces its missing witnesses and passes after a second restart |
| A witness does not count once another node id has its address, or an operator has removed it | Kept. Without it, the current node waited forever for its only witness, which had just set its old disk aside |

The price is about 8 bytes per batch, a header exchange with every peer every 600 ms while there are writes, and one
case that now waits: a peer is down for over 2 s, the node restarts, and its only other peer is then down too. Its disk is
intact, but looks exactly like a copy from that outage. The range waits for the third replica, for its replacement or
removal, or for `recover-range --keep`. The same holds if half or more of a node's witnesses stop within 2 s of it and stay
down. `WitnessSetTest` has each case.

## Limits

- **An old copy passes if the node and those of its witnesses that have saved nothing later are a majority of the node and
  the copy's witnesses, and every node that has saved something later is unreachable.** With three nodes: one peer left no
  more than about 2.5 s before the copy and no more than 0.9 s after the node's next sync, and the other peer is down
  when the copy starts. The next sync may be much later if the node was stopped, isolated or idle. The writes since the
  copy are then lost, however many. [No rule avoids that](#why-the-loss-cannot-be-limited-to-one-second) and stays available.
  `acceptsCopyFromMomentAtWhichOnlyOtherSurvivorLeft` shows it. The copy is still detected when a node that knows better returns.
- A witness that was replaced or removed no longer counts, so an old disk together with that node's lost disk is two lost
  copies. A copy from a time when the set was frozen has the witnesses of the start before.
- A sole voter needs nobody's agreement. An old disk from the time when it was the sole voter leads its groups until the
  first message from a peer that knows better.
- With five voters, a forgotten vote can count twice if its candidate is cut off from the node and is still campaigning
  after the node has restarted and caught up from the previous leader.
- A report cannot tell which side is the exception. If all nodes are restored from backups of different times, every node
  whose backup is older than a peer's record sets its data aside. Take such backups with the cluster stopped.
- The history holds 32 starts. A record from before them is compared by its count alone.

## Why the loss cannot be limited to one second

The intent was that a range stays available when one node is dead and another restarts, at the price of at most the last
second of a disk's writes. No rule gives both. Take replicas A, B and C, with C dead, and a time T.

| | Run 1 | Run 2 |
| --- | --- | --- |
| At T | A stops | A's disk is copied, and B is cut off. It keeps running |
| For an hour | B waits | C starts again. A and C acknowledge writes |
| Then | A starts | C dies, A starts from the copy, and B is reconnected |

At the end, A has the same disk and clock in both runs, and B has received the same messages at the same times. So they
decide alike. In run 1 they must serve: one node is dead and another has restarted. In run 2 that loses the hour. The only way
out is to forbid the writes of run 2. But there B looks dead to A and C, and C has restarted, which is the same required
case. More nodes do not help if they are cut off with B; any that is not, and is reachable at the end, detects the copy.
`acceptsCopyThatRunningWitnessCannotTellFromRestartBesideDeadNode` plays both runs.

None of these narrower rules was built:

| Rule | Why not |
| --- | --- |
| Only a witness that has not restarted may vouch | B never restarts in run 2. It would also stop a three-node cluster that loses power and one node |
| A witness vouches only after an absence of at most D | This does limit the loss to D. A restart takes longer than a second and a reboot minutes, and every longer absence beside a dead node would need an operator |
| Once A and B have excluded C, it counts again only with B's consent | It forbids run 2, and also stops a range whose two live replicas hold every write |
| Store the log directory's inode and birth time, and refuse to be vouched for if they changed | It uses a fact from outside the disk's contents, so it catches a copy by `cp` or `tar`. It misses a volume or VM snapshot, so the stated limit would stay |

Run 2 has three faults at once: a copy restored against the instructions, the death of the only other current replica, and a
third replica that was away from the time of the copy. Two of three copies of those writes never existed or were destroyed,
and the third is on C's disk. The copy is detected when C returns.
