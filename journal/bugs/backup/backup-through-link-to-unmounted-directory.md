# A backup through a link reserves an unmounted directory

**Found by** an independent model tester (backup).

**How it showed.** While the directory of a continuous backup was unmounted, a `backup --to` that named it through a symbolic link succeeded. The archive continued in the mount point and reported no problem. After the remount that backup was not listed. No history was lost.

**Cause.** `BackupOperations.prepareLocation` compared locations as text, and only with unfinished jobs. So a nightly backup into an empty mount point succeeded too.

**Fix.** An empty directory is refused if any job of the history has used it, unless the request has `--new-location`. `LocationJobs` compares directories by device and inode, which covers links and bind mounts, and absent ones by their names and
nearest existing ancestors. It follows dangling links, which its first version did not, as another tester (streams) showed. Another location that hangs counts as different after 2 s. From feature version 7, the history keeps the last job of each of eight locations.

**Rejected.** Real paths miss bind mounts. A list of locations in the metadata would need a new command, and would not know those of 0.4.0.

A link whose content ended in a slash still passed, as another tester showed, because that path equals no parsed one.

**Test.** `BackupIT.refusesBackupThroughLinkToUnmountedDirectoryOfArchive` and `refusesBackupIntoUnmountedDirectoryOfEndedBackup`, `JobTransitionsTest.keepsTheLastBackupOfEachLocationInAFullHistory`.

**Cost.** A script that empties its directory needs the option. A path that the cluster has never used is still taken for a new location. A link that is moved to a new directory needs the option too, because jobs store only the path: `BackupIT.acceptsBackupIntoUnusedTargetOfRepointedLink` is expected to fail.

A further tester (operator tools) passed the check with `.` or `..` inside the content of a dangling link. The content is now normalized, which replaces the rule for its suffix (`BackupIT`).
