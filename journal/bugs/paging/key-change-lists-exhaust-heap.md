# Later pages of an `IN` ended a node with `OutOfMemoryError`

**Found by** an independent model tester, as a regression of [the log of key changes](row-moving-between-partitions.md#across-pages).

**How it showed.** 600 readers had page 1 of `depot IN (0, 1)`. After 40,000 inserts they requested page 2 together, and their node of 768 MiB exited. With 200 readers, other writes waited 1.5 s.

**Cause.** Each page fetched and decoded up to 2 MiB of changes, which no memory account counted.

**Fix.** A page that knows no removed row first asks whether anything was deleted, and otherwise needs no list. A list of up to 32 KiB needs no reservation. For a longer one, the coordinator waits for 8 MiB of
`KEY_CHANGE_LISTS` for each snapshot, and holds it until the list is evaluated. After 3 s of waiting, the page continues as without a history. Replicas build the lists through `ReadThrottle`.

The 600 pages then took 0.5 s. With one delete added, so that each needs the list, they took 4.4 s, and 3.8 s at 512 MiB. None failed, and no write took over 0.1 s.

**Test.** `ViewCutTest.concurrentPagesWaitForTheMemoryOfLongChangeLists`, which fails without the reservation.

**Cost.** One more round trip for the first page after a delete, and one for a long list.

## One delete among many inserts

With one delete among the inserts, 1,000 pages took 6.9 s, and 696 got `Overloaded`. Before pages shared a cut, all took 0.3 s. A list had every insert, although only those of removed rows matter.

**Fix.** A page first lists the deletes, and then the inserts of those rows and of the ones in its paging state (`listChangesOfRemovedRows`). The replica skips the others without decoding their keys.
The 1,000 pages then took 1.4 s, and none failed. That costs one more round trip. Test: `ViewCutTest.listsOnlyTheInsertsOfRemovedRows`.

**Open.** If either list exceeds 32 KiB, the page still fetches all changes, because sending every deleted row to every snapshot grows with the square of their count.
`listsOnlyTheInsertsOfRemovedRowsAfterManyDeletes` is expected to fail.
