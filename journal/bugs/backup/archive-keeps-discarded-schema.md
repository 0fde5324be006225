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

**Second follow-up.** A backup with a discarded schema was still continued once the new history had passed its version, and the last image was not compared if its segment was lost.
Invariant: a series continues only if each range had the archive's schema at its cursor. From feature version 7, a new archiver gives each range that version, and three ranges a hash of the content (`CursorSchemas`).
A range compares its current schema, or after a later change its last retained schema image up to the cursor. Its later images must have higher versions. A location that has lost that schema in all three ranges ends the series too.

On three processes, such a series now ended in a gap. A series of 0.4.0 continued without one through an upgrade, two restarts of all nodes and schema changes.

**Cost.** Each new archiver reads the manifest and writes one role file. If the series has a schema change, it lists one range and reads one segment. A range reads a segment only if its last image is a schema.
If the schema has changed since the cursor, three ranges scan their retained images once.

**Limits.** Before `upgrade --finalize`, only the earlier checks apply. Afterwards, the discarded schema stays in the series until the next change if the new history's previous schema image is trimmed, and all ranges skip
from it to a version above the discarded one, after the cursor. A range does not record which version a schema replaced, so that looks like an ordinary change (an expected failure).

**Tests.** `ReplacedClusterArchiveTest`: seven cases failed before the earlier fixes, and four before the last.

## Conditions of the open cases

- **`restore --at` uses a discarded schema.** A cluster that returns to copies of all its disks, and changes its schema before the archive's next round. After `upgrade --finalize`, only if all ranges get several changes at once, and only for the times before those.
