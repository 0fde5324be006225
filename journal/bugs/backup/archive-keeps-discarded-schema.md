# The archive kept a schema change that a return to disk snapshots had discarded

**Found by** an independent model tester (operator tools). Release 0.4.0 has it too.

**How it showed.** With the writers stopped, all data directories were copied, a `TRUNCATE` was archived, and all nodes returned to the copies. `backup --list` showed no gap, and `restore --at` of later times exited 0 with 0 of 100 rows.

**Cause.** `RangeArchiver` recognized another history by its log index and the digests of its rows. The new leader's empty entry took the index of the discarded one, and a retained table keeps its digest. The archive's latest schema then named the wrong table.

**Fix.** The schema is the only archived state outside the digests, so it must follow from the images too: their versions rise, and the last one is the range's. Otherwise the series ends in a gap, and the job takes a new backup.

**Follow-up.** Those checks missed a schema change of the new history at or before the cursor's index. A review found the same mistake in two more states. An archiver that opens a series now checks all of them:

| State | Rule |
| --- | --- |
| The last image up to the cursor is a schema | The last segment must end with the same index and leader time. Otherwise the series ends in a gap |
| A range has no segment yet | It continues from the backup's index, and so archives that change |
| The backup itself has a discarded schema | Unless the cluster's schema version is higher, its tables must be those of the backup |
| Two histories have different roles at one metadata version | A role file is named by the hash of its content, and each archiver writes one first. It had kept the discarded roles |

**Rejected.** A hash of the schema in the cursor changes the round file, which 0.4.0 decodes strictly. It also misses the change if another one follows the cursor.

**Cost.** Each new archiver reads the manifest and writes one role file. It reads a segment only if the range's last image is a schema.

**Limits.** These follow from the code, and have no test. A backup with a discarded schema is continued if the new history has passed its schema version and all its indexes before the first round.
The last image is not compared if it is trimmed or its segment is lost.

**Tests.** `ReplacedClusterArchiveTest`: seven cases failed before.
