# A salvage dropped retained changes

**Found by** an independent model tester (streams).

**How it showed.** After one damaged byte, `'earliest'` through that node returned 1,832 of 2,000 changes in a healthy cluster. Two later disk replacements copied that replica, and the changes were gone.

**Cause.** `RangeSalvage` kept only the records after the damage, which looks like trimming, and counted the replica as intact.

**Fix.** A replica that has lost an image record is not intact, so a snapshot replaces it. The salvage keeps the records on both sides of the damage, and marks a lost first or last record
(`ImageLogGaps`), so every reader finds the gap, asks another replica, and otherwise fails. A replica that had to continue from its own rows asks for a snapshot once more when a peer serves.
The same code copies the removal logs and the archive's log.

**Rejected.** Only clearing the flag: a replica without a source continues from its own rows after 5 s, and would have hidden the gap as before. Asking for snapshots until the gap is gone: two replicas with gaps would wait for each other.

**Test.** `StreamSalvageTest`, with damage in the first, a middle and the last record.

**Cost.** Damage in an image log now costs a copy of the range. On a sole replica, `'earliest'` fails until the retention has passed the gap.
