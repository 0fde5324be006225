# A pipelined append precedes the list that was assigned before it (open)

**Found by** an independent model tester (write order). The Python driver pipelined `scans = [1]` and `scans = scans + [3]`. 182 of 400 rows held
`[3, 1]`, and all did if the assignment was a logged batch. No element is lost. Two pipelined appends can also swap.

**Cause.** The append reaches the log first. Its element survives the assignment's deletion, and `ElementEditor` adds the assigned elements after it.

**Failed attempt.** An assignment that prepends its elements corrects this case, but gives `[1, 3]` for a pipelined `scans = [3] + scans`,
which is correct without that change. A stored element does not record whether it was appended or prepended. A fix needs that in the
row format or in the range's recent writes, which was not tried.

**Tests.** `OvertakenWriteTest.listAssignmentPrecedesTheAppendThatOvertookIt` is expected to fail.
`listAssignmentFollowsThePrependThatOvertookIt` fails with the attempt.
