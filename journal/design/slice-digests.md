# The sole survivor's audit, and digests of token slices

## Problem

When two replicas of a range die, the third has applied a few entries that no other chain has confirmed. A write to a drifted row gives wrong view deltas, so it compares
its rows with their digest before it gives proofs, and all views wait for that. Even without large cells, eight ranges on one survivor were projected to take 17 s at 2 billion rows and 52 s at 6 billion.
The views' staleness limit is 8 s, and writes may stop for 10 s.

## The first design

It kept at most 4,096 slices of each large table in the checkpoint, filled them after a scrub, and checked those that the change log named. It had four faults:

- It inferred what an entry had read from what it had changed. That gave [a wrong answer](../bugs/drift/sole-survivor-misses-refused-write.md), and each failed condition or step of a batch forced the whole scan.
- Later entries could meet drift in any slice, so writes were refused until the whole scan had passed.
- A table had no slices for up to a day after its load.
- A slice grew with its table: 1.25 MB at 5 GB. Following 2,000 writes a second would have hashed 2.5 GB a second.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Which rows to check | Serve before the scan ends | Returns the wrong answer of `SoleSurvivorDriftTest` |
| | A hash in each row | Misses a row that is absent, and changes all record bytes |
| | A token in each change log entry | A new stored format, and each kind of entry must remember to set it |
| | **`RowBuffer` notes each partition that apply reads, and the replica keeps them in memory until they are confirmed** | Chosen. A restarted survivor has no confirmed index anyway |
| Later writes | Hold a write before its proposal until its slice has matched | Misses expiries and intents, whose partitions the leader does not know |
| | Check inside apply, before the first read | A table without slices would block an apply task for minutes |
| | **Check after apply, and treat the result like a follower's chain** | Chosen. Frames, proofs and answers already wait for the verified index, and `FollowerLag` already limits the writes |
| Where the digests live | The checkpoint | At a constant slice size, 1 MB for every 2,048 entries |
| | Memory only | Lost in a rolling restart, just when a survivor is likely |
| | **Memory, and a state record that the change log brings up to date** | Chosen. It is rewritten for about 10 bytes a write. A record that does not add up to the table's digest is ignored, so nothing else must invalidate it |
| When to fill them | The store's size estimate | It includes large cells, and is 0 in the simulation |
| | **Sample the density at eight tokens as the change log grows** | Chosen. A table is scanned again when it has grown fourfold, which adds up to 4/3 of its size |

**Invariant** (`table.slice`): a sole survivor serves or acknowledges an entry only after every partition that an unconfirmed entry has read lay in a slice or table that matched its digest.
A mismatch of a slice is no verdict: the whole table then decides. A paced scan of all other rows follows, and nothing waits for it.

A slice has 16 to 64 KB and a digest of 4 bytes. With 32 to 128 KB, hashing took 2.6 s of CPU time for a table of 400 MB, and reads were refused for 6 s on a machine with a load average of 120; none was on idle cores. The smaller size halves the cost of a write.

Expiry indexes are exempt. They are ordered by time, so they have no slices, and they decide only when a value that reads already hide is removed.

## Checks

`DriftedReadModelTest` deletes or reverts a record before each entry of eight generated logs. Whenever the result differs, the entry must have named that partition.
The simulation's `drifted_survivors` damages rows just before two replicas crash, and [checks](two-failure-rules.md) that no frame follows a write to one. Each simulation ends by comparing all stored slices with the rows.

## Open

- These cases still read whole tables: a survivor that has restarted, a replica whose slices are being filled after a full copy, and over 65,536 unconfirmed partitions.
- A slice cannot divide a partition, so the check of a write reads at least its whole partition, once.
- Each slice is checked once while a replica is alone. Drift after that is found by the replacement's replay, or by the copy's digest.
