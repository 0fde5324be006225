# `replication --preferred-site` does not end after the loss of the largest site

**Found by** an independent model tester (core).

**How it showed.** With sites of 2, 1 and 1 nodes, the first was killed. Half of the ranges never moved to the newly preferred site. Requests were served.

**Cause.** The survivors are no majority of the members, so each counts as isolated and accepts no leadership.

**Fix.** **Open.** No fix was tried. A node should accept the leadership of each range whose majority it reaches.

**Test.** `SiteTest.leadersMoveToAnotherPreferredSiteAfterTheLargestIsLost`, which is expected to fail.
