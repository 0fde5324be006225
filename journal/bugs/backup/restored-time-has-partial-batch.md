# A restored time had half of a batch

**Found by** an independent model tester (backup).

**How it showed.** One part of a batch lost to a queued write with a higher `USING TIMESTAMP`. `restore --at` exited 0 with the batch's other row, and with neither value in that partition, in about half of 24 restores.

**Cause.** The cut took the partitions of a part from its row images. A part that loses has none, so the write on which its outcome depends was not selected.

**Fix.** From entry format 7 on, the image of a part names its partition, in 8 more bytes. For an older part without rows, the cut selects every write of the range that arrived by the time of its transaction. Those were sent before that time, so they are allowed. An older part can still miss a write that arrived between that time and its prepare, if the range had evicted its record.

**Wrong guess.** The first test passed without the fix: the write passed a stalled part, which then selected it by its partition.

**Test.** `StalledBatchRestoreTest.restoresQueuedWriteToWhichStalledPartLoses`, `CutSelectorTest`.

**Cost.** Release 0.4.0 refuses an archive with the new image.
