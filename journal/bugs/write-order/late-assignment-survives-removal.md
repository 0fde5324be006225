# A late list assignment survives another client's removal

**Found by** an independent model tester (histories). Open; no fix was attempted. Release 0.4.0 shows it too.

**How it showed.** A client pipelined `l = [2]` and `l = l + [4]`, and the append arrived first. Another client then sent `l = l - [2]`, and last the assignment arrived. All three were acknowledged,
and the list was `[2, 4]` in 30 of 30 trials. The first client's order and real time allow only `[4]`.

**Cause,** by reading. `OrderedListEditor` omits only the values that a later write of the same client has removed.

**Test.** `ListOrderTest.lateAssignmentKeepsNoValueThatAnotherClientHasRemovedSince` is expected to fail.
