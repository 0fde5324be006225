# A committed part of a batch exhausted the heap of all replicas

**Found by** independent model testers (stress, transactions), with three scripts.

**How it showed.** All replicas exited with `OutOfMemoryError`, and again at each start: after a batch that deleted 300 rows of 1 MB while `cdc = true` was set,
after one that deleted rows which queued writes had filled, and after 17 that each removed 125,000 elements of one row.

**Cause.** A part was checked against the rows and the schema at its prepare, and applied later without any limit.

**Fix**, from feature version 7:

- A committed part is applied under the limits of an ordinary write. If it exceeds one, the entry changes no row, and the next takes half of the rows that the part
  names (`PartStep`). Steps cover consecutive key intervals, so each row gets all its operations at once. The intent keeps its locks and excludes
  queued writes meanwhile, and a read that began before the prepare starts again. A step of one row is exempt, as a single delete is.
- So one row must stay bounded. Each intent stores what it can add to a row (`WriteGrowth`), and a prepare is `Overloaded` if its rows and
  the overlapping intents together could exceed the size of a row, its elements or the partition's range tombstones.
- An entry of an earlier format keeps its outcome. One that passes 100 MiB logs the `memory` with which to start the node once.

**Rejected.** Letting a schema change wait for intents: a stalled batch would block all writes that are planned with the new schema.
Bounding the whole cost by a sum at the prepare: an earlier write can turn a part without effect into one that changes every view, and no sum covers a schema change.

**Tests.** `CommittedPartTest`, `MaximaIT`.

**Cost.** Concurrent batches on a row near a limit are `Overloaded`, and run one after the other. Views and streams get the steps of a divided part in separate entries.
The prepare does not foresee that another intent gives a collection its first TTL, so a row can reach twice the element limit.
