# The advice for a bad sector cost a sole node all its rows

**Found by** an independent model tester (disks).

**How it showed.** A one-node cluster waited at an unreadable block of its Raft log. After the `dd` that the warning and the runbook advised, it set all its data aside.

**Cause.** The advice was the same for every file, but only table and blob files confine a zeroed block to its rows.

**Fix.** The warning and the runbook distinguish the files, and the original is kept.
**Open:** the node cannot serve with a damaged frame, even if its entries are applied. Recovery cannot tell whether that frame held a vote, a truncation or an unapplied entry.

**Failed attempt.** Recovery skipped a frame with a damaged payload if another followed, and started a group again after a gap. `servesDespiteDamageInAnAppliedFrame` then passed.
But in a log of two groups, 65 of 335 flipped bytes let it open without one group's last synced entry, and with no error. Only a later entry of the same group shows such a gap.
A sound rule needs each group's last index from outside the frame, to compare with the store's applied index. Only the checkpoint of a later segment has that, and the test's log has one segment.
A checkpoint at each clean stop would cover that case, but not a crash. It was not built.

**Tests.** `ReadErrorCheckTest.offersToGiveUpABlockOnlyInTableAndBlobFiles`. `LostLogTest.servesDespiteDamageInAnAppliedFrame` is expected to fail.
