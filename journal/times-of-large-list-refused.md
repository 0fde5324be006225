# An idle node refused the write times of a large list

Found by an independent model tester (transfer). `export --keep-writetime` failed for a list of 9 MB on a `512m` node, which
0.2.0 exports.

## Cause

The decoded reply counts five times its size. That alone exhausted the memory for results, and so refused the result of its
own request.

## Fix

A decoded reply counts in full against other replies, and with at most an eighth of the limit against results.

## Test

`PlanMemoryTest.selectsTheTimesOfALargeListOnAnIdleNode`.

## Cost

Other results can grow while one such reply is decoded.
