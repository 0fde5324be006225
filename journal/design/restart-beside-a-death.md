# A restart beside a death

## Problem

With three replicas, one dead node stopped all view reads until `confirm-disks` in four cases, although two replicas ran. Plain Raft serves in all of them, but [trusts old disks](old-disk-detection.md).

| Case | Cause |
| --- | --- |
| A node dies 1 s before another's restart | The restarted one is unverified, and the dead one is not excluded yet |
| A node dies while another, or a rack, is stopped | The stopped one was excluded, and counts again only with the dead one's consent |
| A link breaks, and the leader at one end dies | The leader had excluded the other end |
| All lose power, and one stays down | All are unverified |

## Decisions

**A restart of the process proves its disk.** A file in `/dev/shm` holds the start's incarnation, the sync count and a bit for each verified replica. It is mapped, so an update is two stores,
before each sync has any effect. The next process counts those replicas if its disk's previous start is that one, with at least that count.

| Option | Verdict |
| --- | --- |
| Write the file only at SIGTERM | Misses crashes, which are the restarts that nobody schedules |
| The sync count alone | An unverified replica would become verified by a second restart |
| The boot id, stored on the disk | A disk can be swapped without a reboot |
| A counter in a TPM or on a second volume | Survives a reboot, but few nodes have one, and snapshots of a machine include its volumes |

The file cannot know that a copy of the node has run on another machine. So it expires after 10 minutes, and a directory that is known to be a copy ignores it. A replica whose
store is behind its log's first entry ignores it too, because its membership may be outdated. Being verified used to imply having caught up; the status and the replay now ask for that separately.

**Exclusion is waived where it would do harm.** An excluded voter cannot be let back in without the third: an old disk of the second and the third would then lose what the first two commit.
So the second and third case can only be avoided. Exclusion helps only when another voter *reboots* while the absent one stays away.

| Absent voter | Rule | Cost |
| --- | --- | --- |
| Announced its stop in a Raft header | Not excluded for 2 minutes, a guess at the length of an upgrade | Another's reboot in that time waits until it returns |
| Reached by another voter, which the leader asks at each heartbeat | Not excluded | A new leader excludes a dead voter one heartbeat later |
| Neither | Excluded after 3 s, as before | A node that was killed, and returns after another has died, still waits |

Dropping exclusion altogether would end that last wait, but then every reboot beside a dead node would wait until its share has moved.

**`disk_is_never_restored`** counts every stored replica at its start, and excludes nobody. It is the only remedy for the fourth case: after a power loss, nothing tells a current disk from an old one.

## Results

`RaftSimulationTest` modelled the proof and both waivers first, with old disks and reboots. Without the comparison of the disk's version, both tests with an old copy in
`RestartBesideDeathTest` acknowledge a write on a log that lacks an earlier one.

The proof and the waiver after an announced stop were [removed in 0.5.0](../bugs/membership/disk-proof-accepts-old-disk.md), because they lost writes.
