# Disk reservations

## Problem

Six nodes with 200 MiB each took steady inserts. No write was refused, all nodes exited within 10 s, and each restart failed: 95% of
the writes and base reads and all view reads failed until space was added. Six separate checks guarded snapshots, builds, rebuilds,
restores, spill files and the status. None covered client writes, compactions or the Raft log, and
[each bug](../bugs/disk-space) had added a rule for a job's share of the next compaction.

## Decision

`DiskReservations` holds the free space, less unflushed buffers, running collections and committed reservations. Writers stop in
the order of `DiskPriority`. `DiskAdmission` spreads each node's level, and leaders refuse before they propose, so apply never depends on a disk.

| Writer | Rule |
| --- | --- |
| Snapshots, builds, restores, extractions, spill files | Stop first. A staged snapshot reserves its installation |
| Raft log, change log | Shrink by what those lack, to two segments and to 16 MiB a shard |
| Writes that add data | Stop with room for the largest compaction, which the deletes need |
| Compactions, value collection, deletes | Take all but 12 MiB |
| Flushes | Are always reserved, and wait if another program has taken their space |

## Options

Only the chosen design was built. The others were rejected by the reasoning given here.

| Question | Rejected | Why |
| --- | --- | --- |
| Size of the reserve | A percentage of the volume | 5% of a shared 500 GB disk would refuse the writes of a 10 MB database |
| Who refuses | Any full replica | One node's stray log files would stop the cluster's writes |
| | Only a range with a full majority | View rows from all other ranges still fill those nodes. Equal disks gain a few percent, and the first nodes end too far behind to apply the `DROP` that would free them |
| A full follower | Trim its log below unapplied entries | It [loses its membership](../bugs/membership/trimmed-log-loses-membership.md) |
| | Drop the appends of restoring ranges only | The other ranges extend the same segments. So a bypassed node drops all, and stays silent, so that leaders pin nothing for it |
| Error code | `Unavailable` | The Java driver replaces its text, which has the node and the cause |

Two rules stayed outside at first: the headroom of a partial salvage, and the margin of the move planner. `DiskReservations` now computes both, with their
former values. One formula for all three was not built: a salvage runs before the stores can state their size, and the planner must stop well before a copy would pause.

## RocksDB

Read in `file/sst_file_manager_impl.cc` and its callers, in versions older than the one in use. `FreeDiskBytesTest` confirms the postponement with that one.

- `setMaxAllowedSpaceUsage` alone is unusable: at that size a flush or compaction sets a background error.
- RocksDB compares a compaction with the volume's free space only after the instance has met ENOSPC.
- `EnoughRoomForCompaction` adds `compaction_buffer_size` to its test, and `IsMaxAllowedSpaceReached` does not. So an unreachable maximum with a
  nearly equal buffer postpones compactions and fails nothing (`CompactionSpace`). One manager for all instances sums their compactions.
- It counts input, not output. The compaction of a dropped table is therefore exempted by the bytes that it drops.
- Postponed compactions would end in a write stall, which blocks deletes too. The level 0 triggers are lifted meanwhile.
- Recovery from ENOSPC flushes the memtables, which may hold a part of a write buffer. It stays off: the node reopens its stores in the same process, and
  deletes an 8 MiB file for that.

## Deletes

An idle store compacts nothing, and tolerates 22% of garbage in its blob files. On a full disk each store therefore flushes within 5 s,
moves all files to the last level, and collects down to 2%.

## Measurements

One run each, on four shared cores. The six nodes of the problem now refuse writes at 57 MiB free. None of 47,000 reads failed, and writes
resumed 0.1 s after space was added.

Three nodes had 512 MiB of memory and a tmpfs of 260 MiB, and took rows of 6.4 KB.

| Step | Result |
| --- | --- |
| Insert until refused | At 59 to 65 MiB free |
| Delete every second row | No failure. Writes resume after 7 s, at 105 MiB free |
| Fill again, and `TRUNCATE` | Writes resume after 4 s |
| Another program fills one disk | 20,000 writes, no failure |
| It fills all disks of the stopped cluster | All nodes start, and count all rows |

**Wrong guess.** The room for a compaction was first limited to half of the stored bytes; the runs above had that limit. With rows of 900 bytes, writes then did not
resume after the deletes, evidently because the compaction of level 0 did not fit. Without the limit, the disk takes 82,500 such rows instead of 103,000, and about 33,000 more after half are deleted.

## A node that stays full

A bypassed node applies no delete, and no timeout covered it. So its ranges had two current copies until an operator added space.

| Option | Outcome |
| --- | --- |
| Catch up within the reserve | Not built. It helps only if few inserts precede the deletes in the log |
| Discard the stale rows, and copy the smaller range | Not built. If another program has filled the disk, that frees too little, and the node could no longer restore a majority |
| **Move replicas away after `node_down_timeout`** | Chosen: an ordinary move deletes rows only once another node has them. One moves at a time, until half of the placement margin is free. Rebalancing needs the whole margin, so none moves straight back |

## Not solved

- A full node that is alone in its rack, as in a cluster of three, has no target. Only added space or another node brings it back.
- A salvage copies before it deletes. A sole node without room for the copy waits, and a range with one intact replica has no second chain to confirm its reads.
