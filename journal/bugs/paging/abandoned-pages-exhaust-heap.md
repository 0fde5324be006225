# Abandoned first pages exhausted the heap

**Found by** an independent model tester (paging).

**How it showed.** With `memory: 640m` and 6,500 writes/s of 900 bytes, one client sent 25 first pages a second of a view scan, or of an `IN` with 100 keys, and never continued. The node exited with `OutOfMemoryError` within 50 s.
Scans were affected from e455f323 on, which made them keep their cut.

**Cause.** A snapshot that another one reclaims returns its budget at once, but stayed in `RetainedSnapshots` for up to 60 s, with references to its write buffers.

**Fix.** The next sweep, within 250 ms, drops every closed snapshot. The tester's script then ran for its whole 70 s with both queries.

**Test.** `RetainedSnapshotMemoryTest.dropsAClosedSnapshotBeforeItsTimeout`.

**Cost.** None measured.
