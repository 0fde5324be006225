# Digests of token slices

## Problem

When two replicas of a range die, the third has applied a few entries that no other chain has confirmed. A write to a drifted row gives wrong view deltas, so it compares
its rows with their digest before it gives proofs, and all views wait for that. Even without large cells, eight ranges on one survivor are projected to take 17 s at 2 billion rows and 52 s at 6 billion.
The views' staleness limit is 8 s.

## Options

| Option | Verdict |
| --- | --- |
| Serve before the scan ends | Returns the wrong answer of `SoleSurvivorDriftTest` |
| A hash in each row | Misses a row that is absent, and changes all record bytes |
| Slices of 100 rows, in a state record of their own | 0.5 MB a range. It needs its own replay, transfer and invalidation |
| Slices in memory only, like the segment digests | Lost at each restart, for up to a day |
| Slices from a table's first row, without a scan | A digest cannot be divided, so the count would be fixed at creation, for thousands of small tables too. Upgraded tables would still need a scan |
| **At most 4,096 slices for each large table, in the checkpoint** | Chosen |

A checkpoint already has about 100 KB of recent writes, so 32 KB more are 16 bytes a write. The change log's replay, snapshots and file copies then carry the slices without new code.

## Decision

- A clean scrub notes each table's size. From 16 MiB of keys and records in the range, `SliceFiller` scans the table's small cells once more, at the scrub's pace, for one slice in each 256 KiB.
  It does so again when the table has grown fourfold. That needs feature version 8.
- Meanwhile the `RangeState` collects the deltas of new entries. The slices are kept only if they add up to the table's digest, and `SliceCheck` tests that sum again before it relies on them.
- The survivor takes the changed keys from its change log, and hashes their slices. It reads all other tables whole.
- It reads everything if the change log is trimmed or damaged, or if an unconfirmed entry has failed or changed the chain, and has changed no row: a refused write, a failed condition, a write without effect, or a step of a transaction.
  Such an entry does not name its partition, and drift may be why it changed nothing.

**The whole scan still follows, while the survivor serves.** The first version omitted it, and missed that a survivor goes on to apply entries: expiry, or writes once a replacement logs them.
Those may meet a drifted row in any slice. So until that scan has passed it refuses writes, any change of the chain ends the audit, and the next one checks the further slices.

## Results

`SliceDigestTest` has 11 MB of rows in the simulation, whose scan takes 8 s. The survivor serves before it has read half of them, and never serves after a write to a missing row.
Each simulation ends by comparing all slices with the stored rows.

**Nothing was measured on real processes.** At 6 million rows a range, a slice has 660 KB, so 50 unconfirmed writes in each of eight ranges are 260 MB instead of 21 GB.

## Open

- Traffic with many failed conditions or logged batches mostly gets the whole scan. The token in each change log entry would end that.
- An expiry index is ordered by time, and has no slices. It is about a ninth of a table whose rows all expire.
- The scan before a second replica is copied (`SurvivorCheck`) must still read all rows.
