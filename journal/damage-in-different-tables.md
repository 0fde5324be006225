# Damage in a different table on each replica blocked the whole range

**Found by** an independent model tester (recovery). The [fix for drift without a source](drift-without-a-source.md) caused it.

**Symptom.** After updates of the damaged tables, reads and writes of an undamaged table failed too.

**Cause.** The leader refused writes only to its own damaged table. Each follower applied a write to a missing row, so all three chains differed.

**Fix.** Chain reports name the sender's damaged tables. A damaged leader refuses writes to those too, and all table writes until one peer has reported.
Reads use a replica on which the table is intact.

**Still open.** A snapshot holds a whole range, so none of these replicas is replaced. Copying single tables was not attempted. Entries that were in the log
before the damage was known can still make all three chains differ; the range then refuses all requests.

**Tests.** `UnreplaceableReplicaTest.damageInDifferentTablesLeavesAllRowsReadable`; `damageInDifferentTablesIsRepaired` is expected to fail.

**Cost.** A damaged replica's chain reports are a few bytes longer.
