# The advice for a bad sector cost a sole node all its rows

**Found by** an independent model tester (disks).

**How it showed.** A one-node cluster waited at an unreadable block of its Raft log. After the `dd` that the warning and the runbook advised, it set all its data aside.

**Cause.** The advice was the same for every file, but only table and blob files confine a zeroed block to its rows.

**Fix.** The warning and the runbook distinguish the files, and the original is kept.
**Open:** the node cannot serve with a damaged frame, even if its entries are applied. Recovery cannot tell whether that frame held a vote, a truncation or an unapplied entry. No fix was attempted.

**Tests.** `ReadErrorCheckTest.offersToGiveUpABlockOnlyInTableAndBlobFiles`. `LostLogTest.servesDespiteDamageInAnAppliedFrame` is expected to fail.
