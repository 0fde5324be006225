# A volume without free inodes stopped a node's reads

**Found by** an independent model tester (assumptions).

**How it showed.** After another program had taken all inodes, the next flush failed, and the node restarted without end.

**Cause.** Flushes, admission and the start reserve counted only bytes.

**Fix.** `VolumeSpace` reports no usable bytes below 256 free inodes, so all rules for a full disk apply. The start reserve also holds 128 empty files. `status` has a hint from 80% of the inodes on.

**Test.** `ExhaustedDiskIT`.

**Cost.** One more system call for each sample of the disk.
