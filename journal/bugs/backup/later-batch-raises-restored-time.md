# A later batch raised the restored time of all tables

**Found by** an independent model tester (backup).

**How it showed.** A part of a batch was stalled at the restored time. 120 ms later, another batch and then a plain write updated another row of its partition. The restore succeeded with a later batch of an unrelated table, a later column drop, and deletes that were sent 300 ms after that time.

**Cause.** `CutSelector` selects the plain write by its partition, and the later batch by that write's row. The batch's time became the transaction bound of all ranges, from which the 250 ms and the column drops were measured too.

**First fix.** The later transaction was selected by its exact time. Another tester (operator tools) then found its part in an unrelated partition, with that partition's later writes. It also needed feature version 7,
so a restore during the finalization [mixed two cuts](restore-across-upgrade.md).

**Fix.** No later transaction is selected. A part that is prepared after another was applied in its partition gets a later position. So a later batch that precedes the stalled part has passed it after its prepare, as has every later write after that batch.
The stalled part depends on none of those. The selector reads backwards, and meets the batch after the writes, so it then makes another pass. A time whose selected rows still need a later transaction is refused. That holds for all feature versions, and for archives of 0.4.0.

**Rejected.** The time of the prepare in a part's image would not help existing archives. A refusal without the second pass would refuse the times of both finds.

**Cost.** That refusal, and a second read of the range's last segments in such a case. A task that runs on a node of 0.4.0 still raises the bound.
An independent model tester (backup) met the refusal for 8 of 144 times around pauses of 2 s of one node, under logged batches. Release 0.4.0 refused none, and one of its restores had a later write. That is open. `StalledBatchRestoreTest.restoresTimeOfWriteThatWaitsForLaterBatchBesideStalledPart` shows one such history: a write arrives before the restored time, and queues behind a batch whose other prepare follows that time.

**Test.** `CutSelectorTest.omitsLaterBatchThatHasPassedStalledPartAndTheWritesAfterIt` and the two after it, and the two `refusesTimeWhose` tests. They replace the tests of the first fix.
