# A failed flush hung the replacement of a view store

**Found by** an independent model tester (disk faults).

**How it showed.** A node that replaced its damaged view store met a second disk error. It never served again, logged nothing, and ignored SIGTERM.

**Cause.** A salvage opens RocksDB without `paranoid_checks`. A failed flush then sets no background error, so `flush` waits forever.

**Fix.** `SalvageFlush` polls the flush and the count of background errors, and takes the cause from RocksDB's log. A full disk restarts the node within its process, and another error stops it.

**Test.** `FailedSalvageFlushTest`.

**Cost.** None.

**Follow-up.** Another independent model tester failed the writes to RocksDB's log too. The cause was then unknown, and the node exited with status 1. A missing or truncated line now counts as a full disk.
Any other lasting error recurs when the node reopens its stores. The test has that case.
