# A later page lacked the staleness warning

**Found by** an independent model tester (views).

**How it showed.** A second page through a node that had been cut off for 21 s had old values, and no warning.

**Cause.** Only the read that opened a snapshot carried the warning. On that page it was the digest's read, whose warnings are discarded.

**Fix.** Each further read of a snapshot derives the warning from the snapshot's proof.

**Test.** `IsolatedViewReadTest.warnsOfStaleRowsInEachReadOfASnapshot`.

**Cost.** A page can have two such warnings for a range, and one whose snapshot passes 8 s while it is read now has one.
