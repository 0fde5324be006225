# The lag bound was 0 while a view refused all reads

**Found by** an independent model tester (operator).

**How it showed.** A node restarted while a range had no majority. Its lag bound stayed 0, which resolved the alert during the outage.

**Cause.** The bound was the age of the oldest proof, and a range that is unproven or catching up has none.

**Fix.** The gate keeps the time of the last proof of such a shard, or else the time from which it was complete without one. So the bound restarts at 0 with its node, and passes the alert's threshold again within seconds.

**Test.** `LagBoundTest`.
