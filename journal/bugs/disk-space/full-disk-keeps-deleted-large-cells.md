# On a full disk, `DROP` freed almost none of a table's large cells

**Found by** an independent model tester (storage).

**Symptom.** Two tables with values of 100 KB filled a disk, and one was dropped. 85 s later the cell files still had 891 of 920 MiB, and writes were refused.

**Cause.** A cell file is freed by copying its live cells, and the collector allowed half of the available space for that. The reserve counted only table files, which are tiny beside large cells. So on a full disk no file of
a write buffer's size ever fitted.

**Fix.** Invariant: the reserve holds the output of any one step that frees space. It is now the larger of a compaction and the largest cell file, and the first file of a round may take all available space. Each such step leaves
more space for the next.

| Rejected | Why |
| --- | --- |
| Punch holes, or copy a file's end and truncate it | Snapshots and file copies rely on a file that never shrinks, and each step would scan all references |

**Test.** `BlobStoreTest.theReserveSufficesToFreeARangeThatSharesItsFiles`.

**Cost.** A node whose table files are smaller than a write buffer refuses writes up to one buffer earlier, at most 256 MiB. A disk that 0.4.0 has filled lacks that reserve, and may need that much space added once.
