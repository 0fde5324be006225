# Writes are refused after an acknowledged TRUNCATE

**Found by** an independent model tester (streams), in the fix of [a batch during TRUNCATE](batch-during-truncate.md). **It is open.**

**How it showed.** After a delete of 600,000 rows and a `TRUNCATE` of a table with a stream, inserts into that range got `Unavailable` for 9 to 10 s, on a busy machine. 0.4.0 accepts them, and loses the rest of the delete's changes.

**Cause.** A range postpones the new table's writes until the delete has ended, because their changes must follow the truncation in one log.

**Considered, not built.** If the statement waited for the delete, it would time out instead, and other clients' writes would still be refused. Each retry would also count towards the 16 truncations that
[release the old table early](released-table-drops-changes.md). A fix must store the new table's changes apart until the truncation is recorded. The deferral stays, because the refused writes can be retried, and lost changes cannot be recovered.

**Test.** `ChangeStreamTest.acceptsAWriteAfterATruncationWhileAnEarlierDeleteIsUnfinished` is expected to fail.
