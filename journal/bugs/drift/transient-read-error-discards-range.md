# A transient read error discarded an intact range

**Found by** an independent model tester (leads).

**Symptom.** For 5 s, 2% of the reads of a one-node cluster failed with `EIO`. The node logged "this replica is lost", installed an empty store and set the intact one aside.
The table stayed unreadable.

**Cause.** One `EIO` was a `CorruptionException` like a wrong checksum. A salvage skipped the block, or gave up the range if the error hit the opening of the store. The same
error in the shared store or the log set the whole node aside.

**Fix.** Invariant: a read error alone gives up nothing. The exception now says that it is one, and `ReadErrorCheck` decides for the node's restart and for both salvages.
It reads the file again. Only a block that fails ten times in a row, each time beside a successful write, sync and read of a new file in its directory, is a bad sector.
Otherwise the node restarts with its data, or the salvage starts again. A sole node skips not even a bad sector. It waits until the file is readable, which the operator can
bring about with a copy that has zeros there.

| Rejected | Why |
| --- | --- |
| Retry each read a few times | RocksDB's reads cannot be retried singly, and an outage of the volume outlasts any count |
| Salvage, and repeat it later from the old files | The incomplete replica applies entries meanwhile, so the old files may be behind the log by then |

**Tests.** `RangeSalvageTest.aReadErrorEndsTheCopyUnlessItMayBeSkipped`, `StopReasonTest.aReadErrorIsNoDamageYet` and `ReadErrorCheckTest`.

**Cost.** A real bad sector keeps its node down for 10 s more, and its salvage takes 10 s and up to one copy more. On a one-node cluster it now needs an operator: until then the range, or
the node if the file is in the shared store or the log, serves nothing.
