# A salvaged sole survivor served no read

**Found by** an independent model tester (layouts), by reading, and then reproduced in the simulator.

**Cause.** `RangeSalvage` omitted `MERGED_INDEX`, without which the audit of a sole survivor needs the trimmed part of its change log.

**Fix.** The salvage copies that record.

**Test.** `TrimmedSurvivorTest.servesViewReadsAfterASalvage`.

**A related lead.** A replica that has installed a snapshot has no verified index either. It gets one from its first comparison, also after a crash (`servesViewReadsAfterASnapshotACrashAndOneComparison`).
It served no read only in a run that dropped all its comparisons and then killed both other replicas. That refusal stays: trusting the snapshot's index would skip the audit of entries that its source may have missed.
