# `restore` without `--at` ignored the archive

**Found by** an independent model tester (a new user's trial).

**How it showed.** After the loss of a cluster with a continuous backup, `restore --from L` exited with 0 and restored 0 of 1,576 writes since the backup, of which 1,312 were archived.

**Cause.** The default was the newest backup alone. The manual said so, and the command did not.

**Fix.** The node that takes the request compares the end of the newest series that has a round with the time of the newest backup, and restores the later. So the admin API has the same default. The job's status has the time.
It is the exact end of the round, not the whole second that `backup --list` shows, which would omit up to a second of archived writes.
That end can have [no exact cut](later-batch-raises-restored-time.md), which only the job finds. The command then tries the preceding seconds.

**Rejected.** Requiring `--at` or `--backup` where an archive exists would stop existing scripts in a disaster. Stepping back inside the job needs a new field in its replicated options.

**Test.** `BackupIT.restoresNewerOfLatestBackupAndArchiveByDefault`. `RestoreCommandTest` has the step back, against a fake node; no real archive has caused one.

A damaged archive fails the default restore, and the error names `--at` and `--backup`. If the newest round file is missing, the archive just ends earlier, and the output has that time.
