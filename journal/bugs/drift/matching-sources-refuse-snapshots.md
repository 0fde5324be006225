# Two matching replicas of five refuse every snapshot

**Found by** the simulation: `scripts/simulate --scenario two_lost_disks --seed 10101103 --workload transactions` at 1b78fb74. Release 0.5.0 has it too.

**Symptom.** Two of five replicas had fallen behind the Raft log, and a third lost its disk. The other two were intact, but the range committed nothing from 22 s until the run
failed at 224 s, with no fault active after 45 s. `status` named no wait. No write was lost, and no answer was wrong.

**Cause.** Among five voters only a majority confirms a chain, so both sources stayed unconfirmed. [Such a source](copy-outvotes-replica.md) sends a snapshot if no third voter may answer, or if its
audit lists no write without effect. The audits failed, and each source counted the other as a third voter, although that one had already answered with the same chain. A single source would have been copied.
`QuorumWait` hid the wait, because the awaited voter was reachable.

**Wrong guess.** The seed divides chunks by 710, so it looked like an [endless snapshot](../membership/endless-snapshots.md). But no chunk was ever sent.

**Fix.** An undisputed source also sends a snapshot if every voter that may answer has matched its chain. It first checks its rows against their digests, and that it has merged every unconfirmed write.
A wait now names only the voters that have not matched, so a reachable one no longer hides it. At first `status` still showed it only two thirds of the time, which the full tests found:
a source forgets a requester after 3 s, and its next refusal then replaced the wait by one for that reachable replica. Such a report now replaces no other.

**The first proposal** had no check of the writes. An independent model reviewer found that two sources which had both skipped an acknowledged write would then be copied silently. A write without effect is merged, and a skipped one is not,
so the sole survivor's test tells them apart. That range now waits, and `status` says so. With `anyMatch` instead of `allMatch`, a paused third replica's write was lost.

**Tests.** `MatchingSourcesTest`. Its first case fails on 0.5.0. No test has a wait that a matched voter would have hidden: if the third replica is merely down, the range also lacks a leader, and `status` names it for that.
