# The page cache hid a bad sector from the check of a read error

**Found by** reading the code, and then reproduced on three processes.

**How it showed.** A preloaded library failed only the direct reads of one byte of a table file, as a bad sector with a cached page does. A compaction met it. The node logged "The read error was transient", and restarted with the same file.
A second restart did not follow within 40 s without writes, so the suspected endless loop was not seen.

**Cause.** Compactions read with direct I/O, but `ReadErrorCheck` read the file again through the page cache.

**Fix.** The check reads table files with direct I/O where the file system has it. In the same scenario, the node confirmed the damage after 9 s, salvaged the store, and the cluster was healthy.
`ExtendedOpenOption.DIRECT` is loaded by reflection, because javac's warning about it cannot be suppressed and fails the build.

**Rejected.** Dropping the file's pages with `posix_fadvise`: the cached page may be the last copy, which the salvage can still read.

**Test.** `ReadErrorCheckTest.readsACachedTableFileFromTheDevice` failed before. It needs ext4 or XFS.

**Cost.** After a read error, the check reads cached table files from the device too.

**A regression of the fix,** which another model tester found: a one-node cluster that waited at a bad sector grew by 1 MiB a second. For a direct read into a heap buffer, JDK 25 replaces its cached native buffer
and does not free it. The check now reads into an aligned buffer of its own (`ReadErrorCheckTest.repeatedChecksRetainNoNativeMemory`).
