# A logged batch with a null replaces its client's later `IF EXISTS` write

Found by an independent model tester (write order). Open, with no fix attempted. It is a remainder of [this bug](batch-undoes-conditional-write.md).

## Symptom

A session pipelined a logged batch with `SET depot = 1, driver = null`, and then `SET depot = 3 IF EXISTS`. Of 101 pairs in which both succeeded, 99 left
depot 1. With a set in place of the null, 76 of 76 did.

## Cause

`RowAccessCollector` assumes that a null, a collection update or a TTL may remove the row, even one with a permanent liveness marker. So the part seems
able to falsify the condition, and `OvertakeCheck` applies it in log order.

## Untried

A met `IF EXISTS` on a row with a permanent marker could depend only on row deletes and marker writes. The recorded accesses would then depend on stored
rows, and the marker may itself come from a write that belongs after the part.

## Test

`BatchBeforeConditionTest.partWithANullKeepsTheConditionalWrite`, which is expected to fail.
