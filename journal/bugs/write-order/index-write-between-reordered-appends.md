# An index write between reordered appends was lost

Found by an independent model tester (write order). One client issued `l += [4]`, `l[3] = 9` and `l += [5]` on [1, 2, 3], and the last arrived first.
All succeeded, and 60 of 60 lists were [1, 2, 3, 5, 4].
After two reordered prepends, a fuzzer also saw an index delete remove another element than in a serial execution.

## Cause

The log orders a list's elements, so the reordered appends swap theirs. The index then names the 5, and loses to its higher timestamp.
`ListAccess.mayDependOn` assumes that a later append shifts no index.

## Failed attempt

`ElementEditor.putElement` refused an overtaken write that loses to a list element. That refused this case, but also the earlier of two writes to one index, which correctly succeeds.
And if the first append had two elements, an index for the second still replaced the first. A fix must order one client's appends by timestamp.

## Test

`OvertakenWriteTest.indexWriteBetweenReorderedAppendsIsAppliedOrRefused`, which passes since [lists store their history](../../design/list-order.md).
