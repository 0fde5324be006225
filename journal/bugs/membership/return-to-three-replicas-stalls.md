# The change to three replicas that `remove-node` advises never ended

**Found by** an independent model tester (layouts).

**How it showed.** Two of five nodes with witnesses died. `replication --replicas 3 --witnesses 0` never returned, the ranges with both as replicas refused writes, and `remove-node` stayed refused.

**Cause.** The planner dropped only surplus voters. Those were the live witnesses, each of which the majority needed. From five replicas it had the opposite fault, a lead of the same tester: beside a dead view replica, it deleted the live surplus ones.

**Fix.** A layout change gives up a dead replica first, once that has been down for a minute, or for `node_down_timeout` if that is shorter. A witness can then leave and take the second copy. With five replicas, a surplus one takes the freed view slot.
A dead node no longer counts as the further node of an exchange.

After the loss of three of five voters, the same command waited for a third node. It now returns once every live node holds every range. The recovery then ran to its end on five processes: `recover-metadata`, `recover-range`, `replication`, and `remove-node` three times.

**Tests.** `WitnessReplanningTest`, `ReturnToThreeReplicasTest` and `ReplicationIT.changeToThreeReplicasEndsOnOneNode`.

**Cost.** A change from five replicas waits up to a minute for a view replica that is down.
