# Times after a lost archive file stayed listed

**Found by** an independent model tester (backup), by reading the code.

**How it showed.** After a `.changes` file was deleted, every later time until the next daily backup was listed, and its restore failed.

**Cause.** The archiver never looked at a segment again.

**Fix.** Every two minutes, `SeriesChecker` lists the ranges of the current series or, alternately, of each other one, and finds the last round whose segments all exist. It writes a marker for the round after that, and the archiver takes a backup, up to which the series goes on.
`backup --list` checks the marked range itself, and ends the series there while the file is absent. A restore ignores markers.

**Failed attempt.** The first fix repeated the intact round as the newest one. Another tester (streams) put the file back, and its times stayed refused.

**Rejected.** A check in `backup --list` needs a listing for each range of each series within one request.

**Test.** `LostArchiveFileTest`. Its case without an archive job is expected to fail.

**Cost.** One listing for each range every two minutes. Times stay listed until the check, and for good in a location that no archive job uses.

**Other files.** An independent model tester (operator tools) removed the role file of a series, or a row file of its backup. Later times stayed listed and failed to restore, and no backup followed, because the check lists only segments.
Letting a restore with `--table` skip the role file was undone, because `ArchiveTest` requires the refusal of any damaged archive.
The check and `backup --list` now share `SeriesFiles`, which also covers the backup's row files and the role file of the last round (`lostFileOfTheBackupCausesAnotherBackup`). That costs a second listing for each range.
An earlier role file is not checked, because only the content of each round names it.

## Conditions of the open cases

- **`backup --list` shows times whose restore fails.** A location that has lost an archive file: for some minutes, or permanently if no archive job uses it or the file holds roles that have changed since.
