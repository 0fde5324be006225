# A filter with a function differs from its text after the upgrade

Found by an independent model tester (CQL). A view that 0.2.0 created with the filter `d < log10(500) * 100` had 20 rows, but
that `SELECT` now gives 27.

## Cause

A view stores the value of its filter as well as the text. The [fixes](function-operand-is-truncated.md) of functions in
arithmetic and of [`round`](round-saturates.md) changed the value of that text.

## Fix

None in code. The view keeps the rows that it had, and the upgrade steps say to create it again. Evaluating the text anew
would change the rows of a view unasked.

## Test

None: it needs a view that 0.2.0 has created.

## Cost

Until then, `DESCRIBE`, and the base table scan of `export`, use the new meaning.
