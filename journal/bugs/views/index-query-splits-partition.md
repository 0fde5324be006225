# A query through an index saw half of a batch

**Found by** an independent model tester (views).

**How it showed.** With 300 matching rows in one partition, 484 of 586 sums that had to be 0 were not. Without the index, all were.

**Cause.** Each batch of candidates has its own snapshots, and a batch could end within a partition.

**Fix.** A batch extends to the end of its last candidate's partition. All rows after that candidate count as candidates, so the read scans them in the same
snapshot.

**Rejected.** Keeping the snapshot for the next batch would hold it across a lookup, which can wait for proofs, and give the scanner a second kind of
continuation.

**Tests.** `PartitionIsolationTest.returnsOneStateOfAPartitionThatHasSeveralBatchesOfIndexCandidates`. The simulation's index workload checks that no lookup
splits a partition.

**Cost.** A page that needs more candidates than one batch has scans the rest of one partition for each batch. [A later fix](index-overhead.md) limits that.
