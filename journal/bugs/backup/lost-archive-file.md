# Times after a lost archive file stayed listed

**Found by** an independent model tester (backup), by reading the code.

**How it showed.** After a `.changes` file was deleted, every later time until the next daily backup was listed, and its restore failed.

**Cause.** The archiver never looked at a segment again.

**Fix.** Every two minutes, `SeriesChecker` lists the ranges of the current series or, alternately, of each other one, and finds the last round whose segments all exist. The archiver repeats that round as the newest, so the listed interval
ends there, also for 0.4.0. The current series continues from it if the replicas still have the images, and otherwise has a gap, which starts a backup.

**Rejected.** A check in `backup --list` needs a listing for each range of each series within one request. Deleting the later rounds could not be undone if the file is found.

**Test.** `LostArchiveFileTest`.

**Cost.** One listing for each range every two minutes. Times stay listed until the check, and for good in a location that no archive job uses.
