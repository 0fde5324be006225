# A restore that an upgrade interrupted had half of logged batches

**Found by** an independent model tester (operator tools).

**How it showed.** A `restore --at` job was loading its ranges during a node's upgrade or `upgrade --finalize`. It ended `DONE` with half of some batches.

**Cause.** Each attempt computes the cuts again, and keeps the ranges that earlier attempts have loaded. Releases and feature versions select different entries.

**Fix.** The staged tables hold a hash of the cuts, and an attempt with another one fails the job before it loads or publishes. Both feature versions now
[select the same entries](later-batch-raises-restored-time.md), so the finalization fails no job.

**Test.** `ResumedRestoreTest`.

**Cost.** A restore of a time that 0.4.0 has begun to load must be started again. A metadata leader of 0.4.0 does not check the hash of a job that it takes over.
