# A returned replica copied snapshots without end

**Found by** `drift` seed 3671 with `archive`, at 6ed298b2. Each copy took 13 to 21 s, and the leader had trimmed its Raft log beyond it by then.

**Wrong guess.** We took the copies for incremental ones, because the node logs "copying the changes". Each had all rows and the whole image log.
The source had also trimmed its change log beyond the previous copy, so no copy was shorter than the one before. The node now logs that case.

**Second cause.** With the change log intact, a busy node still copies at its minimum rate of 64 MiB/s. A row costs 1 KiB more than its size, and a staged
row is charged twice. So 40,000 small rows a second are written faster than they are copied.

| Option | Outcome |
| --- | --- |
| Keep the Raft log, up to the free disk space | Not built. The segments hold all ranges of the node, and each takes two descriptors and up to 640 KiB of heap |
| Append the log behind a gap while copying | Not built. The replica would acknowledge entries without those before them, which changes Raft's safety argument |
| **The receiver pins the other replicas' change logs** | Alone, it ends the seed's stall with a full copy of 14.7 s and an incremental one of 4.7 s. `SnapshotConvergenceTest` |
| **No pacing from the third consecutive copy on** | `PacedSnapshotTest`, which with only the pin repeats copies of about 3.5 s. The second copy stays paced, because a large range needs one even under light writes |

Any new message changes a seed's trace. So that replay sent pins only from the stalled index on.

**Limit.** `PacedSnapshotTest.catchesUpIfItsDiskIsSlowerThanTheWrites` reproduces it, and is expected to fail. Only slowing all writes to the returning disk would pass it. A replica still cannot catch up with writes that are faster than its network and disk, or if the source has no room for the pinned change log.
The effect of an unpaced copy on clients' latency is not measured.
