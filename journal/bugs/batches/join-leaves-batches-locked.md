# A second node's join stopped all view reads

**Found by** an independent model tester (core).

**How it showed.** A one-node cluster took logged batches while a second node joined. Scans timed out, and all views and indexes were refused until the copies ended.

**Cause.** A range with one voter refused every proposal, also the steps that end a batch. The intents of the batches in flight stayed, and reads and proofs wait for intents.

**Fix.** It refuses only what admission control may refuse, as a sole survivor beside witnesses does.

**Test.** `JoinDuringBatchTest`.

**Cost.** A batch that was prepared before the join can be acknowledged from one copy, as it would have been a moment earlier.
