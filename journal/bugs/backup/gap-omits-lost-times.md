# The gap of an emptied location omits the times that it has lost

**Found by** an independent model tester (status page). Open.

**How it showed.** After the removal of a location and another backup, the hint named a gap of two minutes, although no earlier time could be restored.

**Cause.** `ArchiveProgress.withInterval` starts a gap at the previous end of the archive, whether or not the location still has the series that ended there. No fix was tried.

**Test.** `ArchiveTest.reportedGapIncludesTheTimesThatAnEmptiedLocationHasLost` is expected to fail.
