# Partial proofs

## Problem

A proof waited for every part of a logged batch that was prepared before its probe. A batch whose home range accepts no writes stays unfinished, so its parts in healthy ranges stopped all reads of their tables' views after 8 s.
That would have undone the [fenced survivor](fenced-survivor.md) for any workload with batches: its range gives proofs, but logs no decision.

## Decision

A batch is acknowledged only after all its parts are applied. So `max_staleness`, which concerns acknowledged writes, need not wait for it. A range that has waited 20 ms for parts is named in a `PartialProof`, and each feed has two stamps.

| Reader of the stamp | Takes | Why |
| --- | --- | --- |
| `max_staleness`, also of an index; admission; the choice of a source; cuts | Either | They concern only acknowledged or applied writes. With the complete stamp, admission would refuse writes for a lag that no source can end |
| `SERIAL` reads, and so index lookups; later pages that need new proofs | The complete one | Another part of the batch may have been read already |
| A read that meets an expiry | The complete one | A part may renew the value at its earlier time |

A fenced survivor's proofs have [a third stamp](../bugs/write-order/fenced-read-hides-renewed-lease.md), between the two.

| Rejected | Why |
| --- | --- |
| Two stamps in every proof | Every stream and gate state would carry both. Only feeds that a proof excepts have stamps of their own, so the partial one costs nothing without a waiting batch |
| Abort the batch from the healthy range | Its home range may have logged the commit |

`UnfinishedBatchProofTest.viewOfTheBatchStaysFreshAndRefusesOnlySerialReads` fails without partial proofs, and if `SERIAL` reads accept them.

On nine real processes with 41 of 128 ranges fenced and 50 batches a second, none of 1,970 view reads failed in 39 s, and all 9 `SERIAL` ones did. No batch was lost or partly applied. That was one run.
