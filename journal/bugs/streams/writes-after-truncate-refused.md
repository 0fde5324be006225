# Writes are refused after an acknowledged TRUNCATE

**Found by** an independent model tester (streams), in the fix of [a batch during TRUNCATE](batch-during-truncate.md).

**How it showed.** After a delete of 600,000 rows and a `TRUNCATE` of a table with a stream, inserts into that range got `Unavailable` for 9 to 10 s, on a busy machine. 0.4.0 accepts them, and loses the rest of the delete's changes.

**Cause.** A range postponed the new table's writes until the delete had ended, because their changes must follow the truncation in one log.

**Fix.** The new table takes writes at once. Their images wait in `ChangeBacklog`, records of an internal table. After the `truncate`, each entry moves 512 images plus as many as it has added into the stream, and an idle leader proposes steps.
Each truncation of a stream has its own backlog, so two in a row are two changes.

**Rejected.** A second image log: each replica trims and salvages its logs alone, so apply may not read them. Reordering in the reader: a page would have to skip any number of images, and cursors would go backwards.
A statement that waits for the delete: it would time out instead.

**Test.** `ChangeStreamTest.acceptsAWriteAfterATruncationWhileAnEarlierDeleteIsUnfinished` and the two after it, and `StreamReleaseTest`. On three processes, 2,182 inserts during the 11 s of a truncated delete of 300,000 rows all succeeded, the slowest in 0.19 s, and followed the `truncate`.

**Cost.** Those changes are stored twice, and have the time of their move. The range's stream is unreadable until the backlog is empty. Writes are still refused once a truncation has waited for 4 million entries.
