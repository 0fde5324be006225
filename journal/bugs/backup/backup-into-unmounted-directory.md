# A backup into an unmounted directory succeeded, and left a gap

**Found by** an independent model tester (backup), who also suspected the three related faults.

**How it showed.** A job wrote into the empty mount point and ended `DONE`. After the remount its backup was absent, and no time of the outage could be restored.

**Cause.** Each phase of a job created a missing owner file, which is also the archiver's proof of a mounted location. The archiver then took its backup for deleted, and let the replicas trim.

**Fix.** Only a request creates that file, and only while no backup or archive job uses the location. A job without it has a storage failure. The archiver checks the file again before it acts on an absent round or manifest.

Two related faults also cost restorable times. After the newest manifest was deleted, the archiver began the previous series again at round 1; it now continues it. A backup with `--keep` through another path pruned the series of a paused archive; the pruner now also recognizes that by its end.

**Test.** `ArchiveTest` (`keepsChangesAndFailsBackupWhileDirectoryIsUnmounted` and the three after it), `BackupIT.refusesBackupIntoUnmountedDirectoryOfArchive`.

**Cost.** To reuse an emptied location, cancel its archive job first. [Ended jobs count too](backup-through-link-to-unmounted-directory.md).
