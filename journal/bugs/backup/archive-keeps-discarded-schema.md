# The archive kept a schema change that a return to disk snapshots had discarded

**Found by** an independent model tester (operator tools). Release 0.4.0 has it too.

**How it showed.** With the writers stopped, all data directories were copied, a `TRUNCATE` was archived, and all nodes returned to the copies. `backup --list` showed no gap, and `restore --at` of later times exited 0 with 0 of 100 rows.

**Cause.** `RangeArchiver` recognized another history by its log index and the digests of its rows. The new leader's empty entry took the index of the discarded one, and a retained table keeps its digest. The archive's latest schema then named the wrong table.

**Fix.** The schema is the only archived state outside the digests, so it must follow from the images too: their versions rise, and the last one is the range's. Otherwise the series ends in a gap, and the job takes a new backup.

**Still open, without an attempt.** A schema change of the new history at or before the cursor's index is not seen, if it has the archive's latest version or the series has no schema change yet. That takes a paused archive or the seconds before its first round, and
discarded entries without rows. A hash of the schema in the cursor would show it, which changes the round file.

**Tests.** `ReplacedClusterArchiveTest`: two cases failed before, and one is expected to fail.
