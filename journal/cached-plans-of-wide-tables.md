# Prepared statements on a wide table exhausted the heap

Found by an independent model tester (CQL). 7,601 distinct `INSERT JSON` statements on a table of 1,000 columns stopped a
`1g` node, and 5,549 conditional inserts a `512m` node.

## Cause

Those plans hold data for every column of the table. The weight of a cache entry counted only the text and the result
columns, and only at its creation.

## Fix

`Plan.countColumns` includes them, and an entry is weighed again when that count changes.

## Test

`PreparedStatementTest.countsTheColumnsOfAWideTableTowardTheCacheLimit`.

## Cost

A node caches about 330 such statements on 1,000 columns.
