# A range with witnesses waited for its second copy

**Found by** an independent model tester (layouts), by reading. Each case was then reproduced in the simulator.

| Writes were refused | Until | Fix |
| --- | --- | --- |
| Two replicas died while a third, new one was copying its views | Those views were ready | The planner ends that move. The copy of the views goes on without it |
| One replica was dead, and the other two had no link | `node_down_timeout` | Those two count as one copy. The metadata leader now keeps the unavailable peers that every member reports, not only those of voters |

**Tests.** `WitnessLayoutTest.secondCopyDoesNotWaitForTheViewsOfAnEarlierMove` and `secondCopyStartsIfTheTwoLiveReplicasHaveNoLink`.

**Cost.** A replica that restarts beside such a link starts a copy, which its return cancels.

**A regression.** An independent model tester (layouts) paused a second replica for 2 s beside a dead one, and two ranges replaced the dead replica before its timeout. No request failed.
In the simulator, pauses from 1.6 s on did that: reports name a node until after its return, so it looked like a broken link. A link now counts as broken once consecutive reports have named it for 3 s,
which delays the copy beside a real one by as much. `WitnessLayoutTest.shortPauseOfASecondReplicaStartsNoCopy` shows it.

**A second regression.** An independent model tester (streams) blocked that link for 3 s and opened it for 0.5 s in turn. No copy started in 45 s, and writes kept failing, because one report without the peer reset the 3 s.
An outage now ends only after 10 s without a report that names the peer. So two short pauses within 10 s can start a copy. `WitnessLayoutTest.secondCopyStartsIfTheLinkOfTheTwoLiveReplicasFlaps` failed before.
