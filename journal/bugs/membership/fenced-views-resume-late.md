# With five replicas, views resume long after a fenced survivor serves

**Open. Found by** an independent model tester, on real processes.

**How it shows.** Two of five replicas stop, a third dies during writes, and the first two return. A [fenced survivor](../../design/fenced-survivor.md) serves base reads at once, but view reads stayed
refused for 15 and 39 s. In the simulation, with eight ranges, base reads succeed 1 s after the return, and view reads still fail after 15 s and succeed after 18 s.

**Cause.** A feed tries the replicas of its base range in slot order, and does not know which one serves. The subscriptions of that simulated run show:

- Two nodes have kept running. In four ranges, one of them accepts feeds but gives them no proof. Why it gives none was not examined.
- A feed stays there for its proof timeout of 2 s, and at a returned node for its join timeout of 0.5 s. `Subscription.hasTimedOut` multiplies both by up to four after failures.
- The returned nodes' feeds had five or six failures after 1 s, so they always waited for the maximum.

Without writes at the death, or with one range, plain view reads resumed within 10 s in all 27 simulated runs; in one, two `SERIAL` reads failed after 11 s. `FencedReadTest` has one range.

**Possible fix, not tried.** Let a replica that cannot prove a range reject its feeds, or name the survivor.

**Test.** `FencedViewResumptionTest.viewReadsResumeWithBaseReads`.
