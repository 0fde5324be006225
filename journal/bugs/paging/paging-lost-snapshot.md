# Small pages of a view failed when another node paused or died

**Found by** an independent model tester (paging): `Unavailable` through healthy coordinators in 6 of 8 faults.

**Cause.** A page reads its keys a second time for its digest, and only the node with its snapshot can answer that. Only pages of base tables started again.

**Fix.** A view page also starts again, up to twice, if it loses a snapshot during its scan or its digest (`PageAttempt`).

**Test.** `MovingRowPagingTest.pageStartsAgainIfItLosesItsSnapshot`.

**Cost.** A read that keeps losing its snapshots fails after three attempts instead of one.
