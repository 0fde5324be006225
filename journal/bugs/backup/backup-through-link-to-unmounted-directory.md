# A backup through a link reserves an unmounted directory

**Found by** an independent model tester (backup).

**How it showed.** While the directory of a continuous backup was unmounted, a `backup --to` that named it through a symbolic link succeeded. The archive continued in the mount point and reported no problem. After the remount that backup was not listed. No history was lost.

**Cause.** `BackupOperations.prepareLocation` compares the locations of the unfinished jobs as text. It finds none, and writes a new owner file.

**Fix.** None yet, and none was tried. Comparing real paths would cover links, but not bind mounts.

**Test.** `BackupIT.refusesBackupThroughLinkToUnmountedDirectoryOfArchive`, which is expected to fail.
