# A late `INSERT JSON` followed a truncation if a column was also added

Found by an independent model tester (write order). Its first attempt arrived under a second late, and restored the removed
row.

## Cause

The attempt was planned with the new schema, so it assigned null to the new column, and its values had another hash than
those of its retry.

## Fix

The hash covers the names and values of the columns that are not null. Without the names, writes that move a value between
two columns would be equal.

## Test

`ReplacedTableTest.firstAttemptTimesOutAlthoughItsNewPlanAssignsNullToAnAddedColumn`.

## Cost

Two more hash steps for each assigned column.
