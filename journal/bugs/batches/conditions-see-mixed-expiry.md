# A batch's conditions saw a state that never existed

**Found by** an independent model tester (transactions).

**How it showed.** Two values expired in the same second. 46 batches that required one to be live and the other to be null were applied.

**Cause.** A queued conditional write ran at the current time, and so stored the expiry as a tombstone. A part with an earlier time then tested its conditions
on that row.

**Fix.** From feature version 7, every queued write runs at a time before all parts of its partition whose conditions are untested, and the step of a large
delete opens its rows no later than such a part. Proofs wait for queued conditional writes too.

**Rejected.** Limiting the time only by overlapping parts would still let one queued write expire a row that the next, which is limited, tests.

**Tests.** `TransactionTest.queuedConditionalWriteKeepsAValueThatALaterPartMustSee`.

**Cost.** The TTL of such a queued write can count from its arrival instead of its execution.
