# A majority without the restored rows skips their seal

**Open.** It follows from reading the code, and has not been reproduced. It has no test.

1. Replica C is down during a [bulk restore](../../design/bulk-restore.md). A and B load the rows and apply the seal, and the job ends as done.
2. B starts from a copy of its disk from before the load, and C returns. Both get the log from A, fail at the seal with `MissingLoadException`, and announce that failure.
3. A is paused or cut off before either snapshot stores a row. That can be long after step 2, because every range needs a full snapshot, and a node receives only a few at once.
4. After 5 s without a source, B and C check their own rows, which are intact. `ApplyFailures.findSkippedIndex` finds a majority that has failed at one entry, so both skip it.
5. Their chains match, and they serve the table without this range's restored rows. Only the log has an error. When A returns, they outvote it.

**Cause.** The skip assumes that intact replicas fail alike, so that none has applied the entry. Whether a seal applies depends on what the replica has stored past the log.

It takes an old disk, a replica that needs a snapshot and an unreachable one, which exceeds the stated tolerance. But a restore through the logs loses nothing in this sequence, and A's disk is intact throughout.

**A possible fix** skips a seal only if all replicas have failed at it, as for damaged rows. The range then waits for A, also if A alone has applied the seal of an unfinished restore.
