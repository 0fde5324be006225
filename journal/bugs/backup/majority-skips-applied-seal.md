# A majority without the restored rows skips their seal

**Fixed,** but for the last case under [Limits](#limits). A review found it by reading, and `BulkRestoreTest` reproduces it. No release has seals.

1. Replica C is down during a [bulk restore](../../design/bulk-restore.md). A and B load the rows and apply the seal, and the job ends as done.
2. B starts with its base store from before the load, and C returns. Both fail at the seal with `MissingLoadException`, and announce that failure.
3. A is cut off before either snapshot stores a row.
4. `ApplyFailures.findSkippedIndex` found a majority that had failed at one entry, so B and C skipped it.
5. When A returned, they outvoted it. All replicas then had 0 of the 200 restored rows, in each of three seeds.

The first guess, an old copy of B's whole disk, lost nothing: the peers detect it, and B joins as an empty node, which takes a snapshot and never applies the seal.

**Cause.** The skip assumes that intact replicas fail alike, so that none has applied the entry. Whether a seal applies depends on what the replica has stored past the log.

**Fix.** A seal is skipped only if all replicas have failed at it, as for damaged rows. The rule goes by the entry's kind, not by the exception. Until then B and C
wait for A's snapshot, and `status` reports the wait. A standby's seeding shares the code. No message or entry has changed.

## Limits

These follow from the code, and have no test.

- The range also waits for A if A alone has applied the seal of an unfinished restore.
- An empty replica announces no failure. So if A's disk is lost, the range waits for `recover-range`, which skips the seal. The table must then be restored again.
- An announced failure does not expire. If B copies the rows after its announcement, and A then loses them too and fails at the seal, C counts three failures. It skips the seal if it still has no snapshot.
