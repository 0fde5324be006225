# Nullable clustering columns

## Problem

A view keyed `(driver, eta, id)` needed `eta IS NOT NULL`, so a parcel without an ETA was missing from its driver's manifest. The key is easy: one more byte before such a column's value.
The difficulty is a TTL. An expiry now *moves* a row, at a second in which nobody writes. No option below was timed; each choice follows from what it can answer.

## The move

| Option | Result |
| --- | --- |
| Move the row when the expired cell is removed | Wrong until then: the row is under a value that it no longer has |
| Withhold proofs while a removal is due | Exact, but a mass expiry refuses all reads |
| Move the row while reading | A read of `eta IS NULL` would scan the whole partition |
| **Store the row under each future key, with the interval in which it has that key** | Chosen, as for [`IS NULL` filters](view-filters.md). A row whose cells expire together has one key, so a default TTL costs nothing |

`KeyVersions` gives the base row once for each interval, without the cells that have expired by then, and the one view function derives a row from each. With k nullable columns there are at most k + 1.

## Paging

The pagers start a page in a new snapshot if the history of frames shows that no row has crossed its boundary. A move by expiry has no frame, so the row would be missed or repeated.

| Option | Result |
| --- | --- |
| Compare the digest of the earlier rows on each page | Quadratic in the partition's size |
| Carry the earliest future move of the earlier pages in the paging state | A further scan for each page, and each of three pagers needs its own rule |
| Store a marker for each move, and seek it in the new snapshot | A third kind of view row. The comparison of stored keys would still pass once the marker is removed |
| Record future moves in the replica's history | A restart loses them, and the next page can go to another replica |
| **Fix the time at which all pages choose a row's key** | Chosen. Keys then change only through frames, so every existing proof holds |

The price is that a later page shows such a row as of its last second under the old key, until the removal's frames arrive. That is bounded by `max_staleness`, like a page that continues in its snapshot.
A first page holds nothing back: if its replica's time has passed a move that its coordinator's has not, it starts again.

Three places assumed one view row for each base row:

- Apply deletes all old rows and then inserts all new ones, whenever the key of any time changes. Otherwise the removal of an expired value would be a delete and an update, and no history would show a move.
- `MoveDetector` pairs one delete with one insert. With more, it records a move between unknown keys of the partition. That is coarser, but a move to null spans half of the partition anyway.
- A catch-up kept only the first key that a row left after the subscriber's position. It now keeps all keys of that entry.

The change log holds each removed key of such a row in full, because the old values alone do not determine it.

## A tuple's later columns

Null matches no slice of its own column. In `(dock, eta) < (1, 5)`, a row `(1, null)` could match or not. It matches, so that a client which pages by tuples loses no row.
