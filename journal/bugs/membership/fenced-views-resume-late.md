# With five replicas, views resume long after a fenced survivor serves

**Found by** an independent model tester, on real processes.

**How it shows.** Two of five replicas stop, a third dies during writes, and the first two return. A [fenced survivor](../../design/fenced-survivor.md) serves base reads at once, but view reads stayed
refused for 15 and 39 s. In the simulation, with eight ranges, base reads succeed 1 s after the return, and view reads still fail after 15 s and succeed after 18 s.

**Cause.** A feed tries the replicas of its base range in slot order, and does not know which one serves. The subscriptions of that simulated run show:

- Two nodes have kept running. In four ranges, one of them accepts feeds but gives them no proof. By the rules, a follower cannot serve while its log ends after the commit index and the dead voter cannot report, so only the former leader does.
- A feed stays there for its proof timeout of 2 s, and at a returned node for its join timeout of 0.5 s. `Subscription.hasTimedOut` multiplies both by up to four after failures.
- The returned nodes' feeds had five or six failures after 1 s, so they always waited for the maximum.

Without writes at the death, or with one range, plain view reads resumed within 10 s in all 27 simulated runs; in one, two `SERIAL` reads failed after 11 s. `FencedReadTest` has one range.

**Fix.** The timeouts grow in case all sources are slow. A source whose last proof calls the range leaderless is not slow, so they no longer grow there. In eight simulated seeds, the last failed `SERIAL` read came at most 0.8 s after the return, against 13 and 23 s in four of them before.

**Not chosen.** A replica could reject its feeds while it has no leader. But without any survivor, lagging views would then stop catching up, which matters to a cluster with a long `max_staleness`.

**Test.** `FencedViewResumptionTest.viewReadsResumeWithBaseReads`. Other changes soon made its one seed pass without the fix, so it runs eight.
