# One session's awaited batches were refused beside its own conditional batch

**Found by** an independent model tester of the upgrade. Fixed for elements of maps and sets; open for lists and shared columns.

**How it showed.** The threads of one session awaited logged batches. Each set its own map element in a shared row, and its own row of another table. One thread had a condition on that own row.
After `upgrade --finalize`, 16 to 41% of the batches without a condition were `Invalid`, with the Python and Java drivers and with the client jar. Release 0.4.0 refused none. No data was wrong.

**Cause.** A conditional batch is a [foreign write](../../design/late-writes.md) in all its partitions, and `ForeignWrites` compared writes by column. So a late batch seemed to follow a write with which it commutes.

**Fix.** A late batch follows a foreign write only if their order is visible.

- A record has the hashes of up to 16 element keys (`ElementHashes`), and distinct elements are distinct cells. The 64 bits of the existing element mask would collide too often.
- A conditional write is never backdated, so it is not compared with the client's writes that were applied before it. Otherwise the `INSERT` that created the map would bring the refusals back.

Three nodes shared four cores of a busy machine with the client. Each figure is one run of 3 or 4 s, with one conditional thread. The figures before the fix are the tester's.

| Edit of the shared row | Refused before | After |
| --- | --- | --- |
| A map element, Python, 30; 8; 4 threads | 320 of 780; 174 of 557; 135 of 581 | 0 of 957; 0 of 678; 0 of 552 |
| The same, Java, 30 or 8 threads, without and with the jar | 16 to 26% | 0 of 3,713 |
| A set element, after an `INSERT` of the row, 8 threads | | 0 of 498 |
| One column, 8 threads | None | 0 of 467 |
| One column and a map element, 8 threads | | 168 of 482 |
| A list append | 366 of 980 | 158 of 474, with 8 threads |

**Tests.** `LateWriteTest.lateBatchSucceedsAfterConditionalBatchesOfItsClientOnOtherElements`, which fails without the fix, and `lateBatchIsRefusedAfterAnotherClientHasSetItsElement`.
`PipelinedHistoryTest` now has histories on map elements. If equal elements count as distinct too, 174 of their 4,500 have no serial order.

**Cost.** Four bytes in a write's record for each element, and one hash of its key. The time was not measured.

## Still open

The batches are refused as before if they conflict with the conditional one: in a list, in a column that both set beside another cell, or with over 16 elements.
`LateWriteTest.lateBatchSucceedsAfterAConditionalBatchOfItsClientOnTheSameList` and `lateBatchSucceedsAfterAConditionalBatchOfItsClientOnASharedColumn` are expected to fail. [Some writes to distinct elements](distinct-elements-refused.md) still conflict too.

**Rejected by reasoning:** counting a part that tests nothing as its client's own write. Let a client issue C, W and Z, where W shares a row with each of the others. Z is applied, and another client's G follows it.
C's condition then reads G in another partition, and W follows C. So W, Z, G, C is a cycle, and W's partitions show nothing of G, because a conditional batch has no order votes.

**Untried:** giving conditional batches such votes, so that they pass on what they follow. A conditional batch that is itself late in a list would still have to count as foreign.

## Conditions of the open cases

- **About a third of one session's awaited logged batches are `Invalid`.** Threads that share a session and a row, if one thread's batches have a condition on any row, and all append to one list, or set one column and their own element.
