# A condition found a value live that a read had found expired

**Found by** an independent model tester (transactions, and leads).

**How it showed.** A logged batch renewed 25 of 40 leases that a read had returned without an owner. With one clock 5% fast, so did a conditional update, for 26
of 92.

**Cause.** A read used a second that not every condition had reached. It raised its time to that of its snapshot, after it had waited only for the intents of
its start. And it took that time from the coordinator, while a condition takes the leader's.

**Fix.** Every internode message carries the latest second that its sender has used for an expiry, and the recipient uses no earlier one
(`ClusterClock.getCausalTimeMicros`). A read hides a value only if its confirmation or proof began in that second or later, so the leader and a majority have it.
It shows a value only by its time after the answer. If it meets an expiry in between, it starts again at once (`ExpiryWindow`).
The second travels in a keep-alive frame, whose payload 0.4.0 ignores, at most once a second on each connection.

**Failed attempt.** The first fix assumed that cluster times differ by at most 150 ms, and made reads near an expiry wait for up to 300 ms. Clocks that stop for
half a second exceed that, as does the tolerated drift during a round of votes among 60 nodes. It also left out the later pages of a view.

**A bug of this fix,** found by another independent model tester: one node whose clocks jumped by 1.8 s, or drifted by 8% during a stop of 22 s, made all nodes hide values up to 1.7 s early.
A third tester showed the same after a partition. After a gap of 300 ms between its ticks, or a time without peers, a node now passes on no second of its own until a peer has confirmed its time (`StallGuard`). Its reads of such an expiry wait for that, and so do its removals, which 0.4.0 also made early. So do its conditions and writes by list index (`LeaseRenewalTest.fastLeaderRenewsALeaseThatHasNotExpired`),
and the steps of transactions, which run queued conditions at the time of their own entry. The coordinator retries them. Plain writes do not wait.

**Rejected.** Hiding a value only after a log entry of its second needs an entry each second in every range, and a proof of a view would have to carry that time for each range.
Raising the cluster time itself would hide a pause from `PauseGuard`. Making only conditions wait leaves two reads that disagree. The first test of the batch passed without
the fix, because the renewal overtook the batches for which the reads waited.

**Tests.** `LeaseRenewalTest`, `CausalTimeTest`, and the simulation's workload `expiries`, which now checks renewals under stepped clocks too.

**Cost.** A value expires by the fastest confirmed cluster time, which drift can put ahead between two votes, and a slower leader gives its entries one time until it has caught up.

**Limits.** A node ignores a second that is over 2 s ahead, because such clocks disagree, and the rules for pauses and uncertain times apply. A node of 0.4.0 passes on no second. A jump of under 300 ms is no gap between ticks, so values can expire that much early (`LeaseRenewalTest.shortJumpOfOneClockExpiresNoLeaseEarlyOnTheOthers`, expected to fail).
