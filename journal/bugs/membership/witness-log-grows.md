# Witnesses stopped trimming their log beside a sole replica

**Found by** an independent model tester (layouts).

**How it showed.** A range lost its leader and another replica. After 900 MiB of writes to other ranges, the logs of its witnesses had 974 and 940 MiB, and the survivor's 547.

**Cause.** The new leader knew no index of the dead replicas, and announced a redundant index of 0. Entries that two replicas had long synced became required again, and were too large to relocate. A restarted witness began at 0 too.

**Fix.** Invariant: a witness's releasable index never falls. It is stored behind the witness's position about once a second, where 0.4.0 ignores it. The same run now ends at 549 MiB.

**Test.** `WitnessLogGrowthTest`, with and without a restart.

**Cost.** One small log record a second for each witness of a range that takes writes.
