# A bad sector that a compaction reads stops the node at every start

**Found by** an independent model tester, with a preloaded library that fails the reads of one block. The node exited with "No data available", and again after each restart.

**Cause.** Only the text "Input/output error" counted as a read error. We had assumed that Linux reports every failed read as `EIO`, which holds only for buffered reads.
Compactions read with direct I/O, which returns the block layer's own errno: `ENODATA` for a medium error. The check that follows a read error made the same assumption. It took `ENODATA` for a lack
of direct I/O, and read the page cache instead.

**Fix.** `ReadError` lists the errors once, for RocksDB's messages, Java's exceptions and our native calls.

| Errors of `blk_errors` (block/blk-core.c) and of file systems | Class |
| --- | --- |
| `EIO`, `ENODATA`, `EILSEQ`, `EREMOTEIO`; `EBADMSG` and `EUCLEAN` of ext4 and XFS | Read error |
| `ETIMEDOUT`, `ETIME`, `ENOLINK`, `EBADE`, `ENODEV`, `ENXIO`, `EREMCHG`: the device or its path | Read error |
| `ENOMEM`, `EBUSY`, `EAGAIN`, `ENOSPC`, `EINVAL`, `EOPNOTSUPP`, the zone limits | An ordinary failure, which says nothing about the data |

The second group needs no class of its own. A read error costs data only if one block fails for 10 s while a new file in its directory can be synced, and a failed path prevents that too.

The texts are compared in English, and as `strerror` of the running process gives them, because the C library and the locale change them. Only the English texts of glibc were tested.

**Tests.** `ReadErrorTest`, `RocksErrorsTest.aMediumErrorOfADirectReadIsAReadErrorOfItsFile` and `ReadErrorCheckTest.aLastingMediumErrorIsDamage`. With the preloaded library, the node
checked the sector for 10 s and replaced the store without an exit, in one run of one. No failing disk was used.
