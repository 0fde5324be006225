# `restore --at` failed for a listed time that an intact series covers

**Found by** an independent model tester of access.

**How it showed.** Two series overlap for some seconds after a backup. The newer one lost its role file. `backup --list` showed the overlap through the older series, but its restore failed with "the backup is incomplete".

**Cause.** The listing excluded the rounds after a loss marker, and the selection of a series did not.

**Fix.** The selection prefers a series that covers the time without those rounds. If there is none, it takes the newest, whose restore reports the loss. The error for an outside time has the intervals of the listing.

**Test.** `RestorableTimesTest.prefersAnIntactSeriesToANewerOneWithALostFile`. On a real node, the tester's restore then succeeded.

**Cost.** The request reads the listings of a series that has a loss marker.
