# The changelog omitted that two backup fixes need the finalization

**Found by** an independent model tester (operator tools).

**How it showed.** On upgraded nodes before `upgrade --finalize`, `restore --at` gave half of a logged batch whose other table was released early. A backup into an unmounted directory succeeded after 34 other jobs.

**Cause.** `WriteApplier` archives a discarded part, and `JobScheduler` keeps the last job of each location, only from feature version 7. Both are replicated, so they must equal 0.4.0 while a rollback is possible.

**Changed.** The changelog marks both fixes, and the manual states the earlier behaviour. It also says that 0.4.0 cannot restore any time from an archive that has continued past the finalization.
