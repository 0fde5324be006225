# A node that resumed from a memory snapshot counted in majorities

**Found by** reasoning about [the disk proof](disk-proof-accepts-old-disk.md), and then shown in the simulation.

**How it showed.** A follower and its leader commit writes while the third replica is cut off. The leader dies, and the follower's machine is reverted to a snapshot of the
running node. The follower and the third replica elected a leader, and the writes were lost, in 60 of 60 seeds.

**Cause.** Only a start made a replica unverified. The disk audit also accepted any sync count of the current start.

**Fix.** Invariant: a replica counts in a majority only if its machine has run without a gap since it was verified.

- Each Raft batch carries its sender's *running time*, which advances with the monotonic clock and rises to any later one of a peer. If it is 1 s ahead of the recipient's, all replicas of the shard become
  unverified before the batch is handled (`SuspensionDetector`). Every quorum needs a batch from another member, so no vote or commit precedes the check.
- A node that a peer has seen at a higher sync count of the same start has an old disk, and rejoins as an empty one.
- A reverted leader could send new entries under indexes and a term that it has used before. So it sends none on a connection before it has checked a batch from there, and drops
  its own uncommitted entries when it becomes unverified.

| Rejected | Why |
| --- | --- |
| Treat every gap between two ticks as a revert | `SIGSTOP`, garbage collection and starvation would make a range wait after its leader's death. The monotonic clock continues in those |
| Compare cluster times, as the first version did | An independent model tester (disks) showed that an NTP step of +1.5 s or -2 s beside a dead node made all ranges wait (`RevertedMachineTest.stepOfTheWallClocksBesideADeathIsNoRevert`) |
| Allow for no drift | One fast clock, a partition and a death then needed an operator, and `FastClockTest` passed only with `confirm-disks`. That test is restored |
| One running time without an origin | Another tester restarted four of five nodes while the fifth was paused. Its return then made all four unverified, and beside a death all ranges waited (`SuspensionDetectorTest`) |
| Use `PauseDetector` | It learns of the pause on another channel, possibly after the election |

**What is not detected.** Let A be the reverted node, L the only other holder of its later promises, and B the remaining voter. L is unreachable, and B has received no Raft batch that A sent after the snapshot.
A's state is that of the snapshot, and B's is the same as if A had merely not run. So the only evidence is the gap, and a rule can only choose which gaps to distrust.

1. A suspension of the machine has the same gap as a revert. Both give A and B the same input, so both wait for L.
2. If the hypervisor advances the monotonic clock by the snapshot's age, A's input equals that after `SIGSTOP`. Distrusting it would make every process pause beside a death need an operator.
3. A gap below 1 s is not told from drift and message delay. Nor is one below an eighth of the time for which A has heard no peer, since a clock can run that much too fast. So eight minutes of complete isolation hide a revert by one minute.
4. If all reachable voters are reverted together, their clocks agree, and nothing that they can reach has seen the later history.

Cases 2 to 4 remain until L returns and reports the sync count. Nodes of 0.4.0 send no time, so beside only those a revert is not detected.

**Checked** by a second model, by reasoning:

| Case | Verdict | Fix left to try |
| --- | --- | --- |
| 1 | Holds, and waiting is right in both histories | |
| 2 | **Only a cost.** Waiting is right in both, and needs a pause beside a death. A restart beside a death already waits | Treat a long gap between ticks as a revert, unless `disk_is_never_restored` is set |
| 3 | Holds for a gap within the delay of a message. The eighth is **only a cost**: a fast clock in a partition would wait instead | Distrust each lead of 1 s |
| 4 | Holds: the input equals that of a step of the wall clocks beside a death, and no local timer shows a gap | |

From the code, there is a fifth: times of different origins are not compared, so a snapshot from before a restart of all nodes shows no gap. Only a peer's record of the later start then reveals it.

All assume that the guest gets no signal. A hypervisor that provides a VM generation ID changes it at a revert; using that is untried.

**Tests.** `MemorySnapshotTest`, whose `revertWithoutAClockDifferenceElectsNoLeader` is expected to fail for cases 2 and 4, and `RevertedMachineTest`. The simulation cannot copy memory, so a process on a copy of the disk stands for the machine's later life, while the original is frozen.
That process cannot continue a leader's term, so the reuse of an index is tested only by its two guards. The random fault schedule has no reverts, and no real virtual machine was reverted.

**Cost.** 16 bytes for each Raft batch. A machine that was suspended for over 1 s counts like a restarted one: a range of three waits if another of its replicas dies in that time, or up to 4 s before.
So do the connected peers of a node whose monotonic clock has gained 1 s during a partition, which takes three hours at 100 ppm. `disk_is_never_restored` turns the time check off.

## Conditions of the open cases

- **A reverted node counts in majorities with an old disk.** A memory snapshot of a running node, if the hypervisor advances the monotonic clock, the node is isolated for eight times the snapshot's age, or all nodes have restarted since, while no peer with a later record is reachable.
