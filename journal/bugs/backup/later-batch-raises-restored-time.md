# A later batch raised the restored time of all tables

**Found by** an independent model tester (backup).

**How it showed.** A part of a batch was stalled at the restored time. 120 ms later, another batch and then a plain write updated another row of its partition. The restore succeeded with a later batch of an unrelated table, a later column drop, and deletes that were sent 300 ms after that time.

**Cause.** `CutSelector` selects the plain write by its partition, and the later batch by that write's row. The batch's time became the transaction bound of all ranges, from which the 250 ms and the column drops were measured too.

**Fix.** A part after the prefix whose transaction follows the restored time raises no bound. That transaction is selected by its exact time, as an outlier is. The time is refused if such a transaction follows a column drop of its table, or a write in its partition that arrived over 250 ms after the restored time.

**Cost.** Those refusals, which apply to every table of the time. A chain of such transactions across ranges takes one iteration of the cut for each link, and over 32 are refused.

**Before feature version 7** a task cannot name exact times, so such a time is refused, and the error names `upgrade --finalize`. The same archive then restores it. A task that runs on a node of 0.4.0 still raises the bound.

**Test.** `CutSelectorTest.raisesNoBoundForLaterBatchThatSelectedWriteFollows` and the two `refusesTimeWhoseLaterBatch` tests. `refusesTimeThatDependsOnLaterBatchBeforeFeatureVersion7` covers the older version. `reportsLaterTransactionThatSelectedRowsDependOn` required the raised bound, and now requires the exact time.
