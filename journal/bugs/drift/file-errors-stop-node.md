# File errors ended the process

**Found by** independent model testers (leads, storage).

**Symptom.** A node exited with 1 instead of recovering in its process: after `EIO` on a read of the Raft log, after a directory of `base/ranges/` had disappeared before a flush with
large cells, and when it found damage on a disk without a free block.

**Cause.** Six places classified file errors, each in its own way. The log's recovery took `EIO` for damage and its reader did not; RocksDB's missing file was damage and a blob file's was not.
The mark of a damaged store was written outside the handling of a full disk, and before the start reserve was released.

**Fix.** `FileErrors` classifies them for the log, blob files, checkpoints and checksummed files. A node releases its start reserve before it writes a mark. If the mark still does not fit, it restarts
as for a full disk, and finds the damage again.

**Tests.** `BlobStoreTest.reportsAMissingDirectoryAsDamageOfItsStore` and `StopReasonTest.aReadErrorIsNoDamageYet`. The full disk was checked only on a real volume.

**Cost.** None.
