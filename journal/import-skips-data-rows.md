# `import` took data rows for titles or headers

Found by an independent model tester (clients). Of two concatenated files, the second with one more column, 1 of 21 rows was
imported. With `--columns word`, the value `word` was dropped. Both exited 0.

## Cause

The header is the early line that names the most columns, and all above it counted as titles. A line that equals the header
was always skipped.

## Fix

A title that names two columns and all keys, and has lines below it, refuses the file. In a list of one column, the name is
skipped only if the first line has it too. With `--columns`, each skipped line is reported.

## Test

`RowSourceTest.refusesAShortFileAboveOneWithMoreColumns` and `keepsAValueThatEqualsTheOnlyColumnName`.

## Cost

None.
