# `replication --preferred-site` did not end after the loss of the largest site

**Found by** an independent model tester (core).

**How it showed.** With sites of 2, 1 and 1 nodes, the first was killed. Half of the ranges never moved to the newly preferred site. Requests were served.

**Cause.** The survivors are no majority of the members, so each counts as isolated and accepts no leadership.

**Fix.** A leader that is itself isolated ignores that a warm peer declines. The command also says how many ranges have no live view replica in the site.

**Rejected.** Accepting each range whose majority the node reaches: one with a single working link would then lead ranges that no other coordinator can reach.

**Limit.** If all such survivors restart together, they find [no majority of clocks](../../../docs/operations.md#clocks) until the lost nodes are removed. Otherwise a minority could set the time.

**Test.** `SiteTest.leadersMoveToAnotherPreferredSiteAfterTheLargestIsLost`.
