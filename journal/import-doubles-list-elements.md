# An import with write times stored list elements twice

**Found by.** Two independent model testers (suspects; clients).

**How it showed.** After a pause of one node, 152 of 6,000 lists were doubled. Without a fault, so was a list of a user type that
had gained a field, and a dual append that arrived after its copy.

**Cause.** The import read the list, and prepended what it lacked. An attempt that waited in a paused coordinator was applied
after its retry. The comparison was by bytes, which differ between equal values.

**Fix.** Apply makes the comparison (`CopiedElements`), by timestamp and the type's order. A write with `READTIME` skips stored
elements, and a driver's append skips its own copy. Each stored element matches once in an entry, so the import sends all elements
of one write time in one batch. For a Cassandra target the import still reads first, and compares normalized values.

**Rejected, and what remains.** A conditional write cannot have `USING TIMESTAMP`. Still open: an attempt that arrives after the
import has ended and the application has removed an element restores that element
(`attemptThatArrivesAfterARemovalAddsNoListElement`). A list keeps no tombstones; adding them changes the row format, and was not
tried.

**Test.** `FailedRequestIT.attemptThatArrivesAfterItsRetryAddsNoListElement`;
`TransferTimesIT.copiesValuesWhoseTypeHasGainedAField` and `dualAppendThatFollowsItsCopyIsStoredOnce`; `CopiedWriteTest`.

**Cost.** An append scans the list's stamps once more. The import saves a read for each row. It rejects a line in which over
10,000 runs of other write times separate two elements of one write time.
