# A late list assignment survives another client's removal

**Found by** an independent model tester (histories). Release 0.4.0 shows it too.

**How it showed.** A client pipelined `l = [2]` and `l = l + [4]`, and the append arrived first. Another client then sent `l = l - [2]`, and last the assignment arrived. All three were acknowledged,
and the list was `[2, 4]` in 30 of 30 trials. The first client's order and real time allow only `[4]`.

**Cause,** by reading. `OrderedListEditor` omits only the values that a later write of the same client has removed.

**Fix.** From entry format 8 on, another client's edit that follows a later write in the log is later too, as its inserted elements already were. The late write inserts none of the values that it has removed, whether by assignment, append or prepend.
The list's history had those values, except for clients without timestamps, whose removals it now records too. If the range has evicted the later write, the log times in the list give the same boundary.
An assignment is refused if the other client has deleted by index, or has removed values that the history no longer lists, because the result of the right order is then unknown.

**Rejected.** Honouring every removal since the assignment was issued needs the client's clock, and can drop an element that the other client appended after its removal.

**Tests.** `ListOrderTest.lateAssignmentKeepsNoValueThatAnotherClientHasRemovedSince`, `earlierWriteArrivesAfterTheRemovalOfAnotherClient` and `lateAssignmentKeepsAValueThatAnotherClientHadRemovedBefore`.
