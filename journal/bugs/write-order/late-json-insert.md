# A late `INSERT JSON` followed a truncation if a column was also added

Found by an independent model tester (write order). Its first attempt arrived under a second late, and restored the removed
row.

## Cause

The attempt is planned with the new schema, so it assigns null to the new column, and its values have another hash than those
of its retry.

## Fix

A hash of only the names and values that are not null fixed it, and was undone. Another independent model tester showed that
it lost a write which only added a null to an earlier one with the same timestamp, in 360 of 600 cases with a coarse client
clock. A second hash for this check alone was not tried. [Challenges](../../design/late-attempts.md) have since replaced that check.

## Test

`AppliedAttemptTest.lateJsonInsertRestoresNoRowAfterATruncationAndAnAddedColumn`, which was written afterwards.

## Cost

None.
