# `compare --fix` undid list removals and index writes

**Found by.** An independent model tester (clients).

**How it showed.** A removed element returned, although both tables had acknowledged the removal seconds before the fix.

**Cause.** A fix writes a list as new elements, which an earlier removal does not cover. It also waited until all the row's
columns were decided, for up to 55 s.

**Fix.** Each column is fixed as soon as it is decided. The row is then read again, and a column that the source has changed
meanwhile is verified and fixed again. A dual write reaches the source first, so that read sees every write that the fix can have
undone.

**Rejected, and what remains.** `IF list = ?` excludes `USING TIMESTAMP`, so the fix would beat dual writes in flight, and it
misses the removal of an element that the target lacked. Still open: a write within the round trip between the last read and the
fix is undone until the next fix, a settle time later (`FailedRequestIT.fixKeepsAConcurrentListRemoval`).

**Test.** `ComparisonTest.fixesAColumnWhileAnotherIsUndecided` and `fixesAColumnAgainIfTheSourceChangesItDuringTheFix`.

**Cost.** One more pair of reads for each fix.
