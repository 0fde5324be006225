# A damaged change log record made a replica apply entries twice

**Found by** an independent model tester (recovery). The [salvage of a base store](damaged-store-discards-node.md) caused it.

**Symptom.** After one flipped bit in a recent change log record of a sole replica, a row held the value of a conditional write that had been refused.
With a trimmed Raft log, the replica repeated its self-check without end.

**Cause.** The salvage kept the checkpoint and the newer rows. The self-check and `recover-range` took the checkpoint's index for that of the rows.

**Fix.** The salvage stores a `StaleCheckpoint` with the index in the last change log key. Such a replica waits for a snapshot, and `status` says so.
`recover-range --keep` continues after that index, or applies no entry if the key is unreadable too. It takes pending batches and expiry times from the rows.

**Still open.** Without an intact replica, the range waits for that command. The lost records held the digests, the chain and the outcomes that detect retries,
so the replica cannot check its rows or answer a retry correctly.

**Tests.** `RangeSalvageTest.anOverrideAppliesNoEntryTwiceAfterTheLossOfARecentRecord`; `aSoleReplicaServesAfterTheLossOfARecentRecord` is expected to fail.

**Cost.** One more kind of state record. All tables of the range wait, not only those written since the checkpoint.
