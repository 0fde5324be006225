# A delete of many partitions said that it would finish, but had not sent them all

**Found by** an independent model tester (core). Release 0.4.0 has it too.

**How it showed.** `DELETE ... WHERE p IN` of 400 large partitions got `WriteTimeout` with "will finish without the client". 272 partitions kept their rows.

**Cause.** `WriteDispatcher` sends no window after a failed one, and appended the text of one partition's failure to the statement's.

**Fix.** The error counts the unsent partitions, and attributes the cause to one partition. Sending them after the error was rejected: they could then follow the client's next write.

**Test.** `MissedSchemaChangeTest.timeoutNamesThePartitionsThatWereNotSent` failed before.
