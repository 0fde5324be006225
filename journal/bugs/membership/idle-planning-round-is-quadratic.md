# An idle planning round took quadratic time in the node count

**Found by** an independent model tester (layouts), as a regression of [the enabling transfers](added-site-gets-only-witnesses.md).

**How it showed.** With witnesses, 120 nodes, 1,024 ranges and one node in a third site, an idle round took 554 ms instead of 83 ms, on the metadata leader's event loop.

**Cause.** `PlacementModel.findEnablingTransfer` tried each node as a target, and searched all nodes after each.

**Fix.** A lower bound on the conflicts, from the two best racks of each site, excludes the targets that can enable nothing. The last rounds of that case take 91 to 144 ms.
With 300 nodes and 4,096 ranges, round 105 after the join fell from 1,054 to 169 ms, and round 305 takes 250 ms. That case was not run until it was idle.

**Check.** The planner's commands were identical before and after in 1,000 random histories with sites, racks, shared machines and dead nodes. No test asserts the time.

**Limit.** The bound ignores that a transfer waits for a better node that is down or full. Such ranges still try each target.
