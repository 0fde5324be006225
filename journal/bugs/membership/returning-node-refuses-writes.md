# Writes fail while a node returns under load

Found by `drill failover` at half of the peak, with six nodes and the client on 8 cores of a busy machine. During two of six returns,
200,253 writes were `Overloaded`. Release 0.2.0 [failed likewise](../../design/fault-test-runs.md#release-030). No answer was wrong.

## Cause

Not established. The returning node is cold and must catch up, and in the drill it shares its cores with the others.

## Fix

None was attempted.

## Test

In `SaturatedNodeTest.writesSucceedWhileAColdNodeReturns`, two simulated nodes carry the load without an error. With 0.3.0, the return of a slow third one made
writes fail, unless a write took 30% less CPU time. Whether that had the drill's cause is unknown. It stopped failing with the first changes after 0.3.0, in 12 seeds of 12;
which change did that was not established. My first guess, a lucky seed, was wrong.

In one of those seeds, writes failed at the node's death instead. `writesSucceedAsABusyNodeDies` keeps that case.

After an outage of 30 s, the return of a cold node still fails writes that the two others had carried without an error. `ReturnUnderLoadTest` has that case, a site's return and the write p99, and is expected to fail.

One cause was found later: the returning node's views caught up from the nodes that served all clients. They now [wait for their own rack](../../design/slow-nodes.md#a-racks-return). Survivors without idle CPU time still refuse writes.
