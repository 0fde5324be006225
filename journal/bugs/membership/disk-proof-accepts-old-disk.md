# The disk proof accepted an old disk

**Found by** an independent model tester (leads).

**Symptom.** Two of three nodes answered 40 of 140 acknowledged rows at `SERIAL`. After the third had returned, `status` was healthy and the writes stayed lost.
One trigger was a node that went back to its former machine after a copy of it had run on another. The other was a revert to a snapshot that includes memory.

**Cause.** A [file in `/dev/shm`](../../design/restart-beside-a-death.md) let a restarted replica count in majorities at once if it matched the disk. Both triggers
leave an old file beside an equally old disk. Its expiry used the local clock, which a snapshot reverts too.

**Fix.** The proof is deleted. Invariant: a replica that has started counts in a majority only after a confirmed leader has caught it up, unless the operator has set
`disk_is_never_restored`. The 2 minutes for which a SIGTERM delayed a voter's exclusion are gone too: they only helped a node that returned with a proof, and made
every other restart in that time wait. Their flag keeps its byte in the Raft header, which 0.4.0 reads.

| Rejected | Why |
| --- | --- |
| Bind the proof to the VM generation id | Containers and many hypervisors have none, and it does not cover a copy on another machine |
| Record each start on all voters before it is verified | It covers the copy, but a snapshot reverts within one start's history |
| Let a peer check the proof's age | The peer that would know is the dead one. To the other, a revert looks exactly like a restart |

A snapshot of a *running* process is [a separate case](memory-snapshot-counts-in-majorities.md).

**Tests.** Three tests of `RestartBesideDeathTest` failed before the fix. The simulation has no memory that outlasts a process any more, so each of its restarts is unverified.

**Cost.** As in 0.3.0, a range of three waits for the dead node or for `confirm-disks` if a replica restarts within about 4 s of another's death, or returns from a stop during which another has died.
In 0.4.0 both continued, if the machine had not rebooted.

**Follow-up.** An independent model tester (operator) pointed out that an upgraded node left the file of 0.4.0 in place, which a rollback with a snapshot from before the upgrade would trust. Each start now deletes it
(`OldDataVolumeTest.deletesTheDiskProofThatARollbackWouldTrust`).

The wait is an [open bug](restart-beside-dead-node-waits.md).
