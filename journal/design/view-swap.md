# Renaming and swapping views

## Problem

A view's key, columns and buckets cannot be altered. A new definition had a new name, so every application had to be deployed again.

## Decision

`RENAME TO` and `SWAP WITH` change only names, in one schema version. Ids, rows and feeds stay. A name is now part of a view's plan version, so replicas refuse a coordinator that missed the change.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The new view is still building | The swap waits for 1.2 s, which covers a script on a small table, and is then refused | Swapping at once refuses all of the application's reads. A longer wait outlasts a driver's timeout of 2 s, and a client that then repeats the swap undoes it |
| Paging states, which name a view by id | The view records its former name. A statement on that name also plans that view, and a state with its id continues there | Refusing them fails every paged read in flight. Accepting the id of any view of the table would let a forged state pass a grant on one view |
| The two views give a statement different columns | The next page is `Invalid` | Old columns under a statement that was prepared again: a driver that skips result metadata would decode them wrongly |
| Views of different tables | Refused | Marker types and inherited grants would change under prepared statements |
| One statement that replaces the definition | Not built | The old view would be gone, so there would be no way back, and no view for paged reads to end in |

Prepared ids needed no change: they cover the markers' types, which are the base table's, and for drivers that skip result metadata also the result columns.
A driver's resend has the same timestamp, so `StatementHistory` keeps it from swapping twice. Tests: `ViewRenameTest`.
