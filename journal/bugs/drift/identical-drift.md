# Two replicas that drift alike outvote the correct one (open)

**Found by** the history checker, [once](../../design/compact-header-miscompilation.md), when the JDK miscompiled a key.

**How it showed.** In a simulated cluster, two replicas skip one update. It is acknowledged, and the third replica is replaced by their rows.

**Cause.** Equal delta chains of a majority count as proof, and no replica audits an entry on which a majority agrees.

**Why three replicas cannot decide it.** Take an entry that A and B apply in one way, and C in another, each consistently with its digests and change log.

| History | Right |
| --- | --- |
| A and B skip a new write, because miscompiled code finds it among the recent writes | C |
| C applies a resend, because miscompiled code does not find it there | A and B |

The chains, digests and candidates are equal in both, so every audit has the same result. Applying the entry again runs the code in question, whose fault lasted through snapshots in the one known case.
A rule that keeps C's rows in the first history therefore lets one faulty replica replace two correct ones in the second. Waiting for an operator at each such mismatch would keep C's rows, but A and B have answered by then,
and one drifted replica would need an operator. Only waiting for all three chains prevents those answers, and then one dead node stops the range.

Two equal faults need five replicas, which [outvote them](two-of-five-confirm-each-other.md). A fault that all replicas share needs a second implementation. No code was tried.

**Review.** A second reviewer agrees that three replicas cannot choose the right rows, and that no fix keeps a range writable while one is down. But the loss itself is avoidable at a cost:
answer only after all three chains, and stop at every mismatch. That gives up the tolerance of one dead node, and the automatic repair of one drifted replica.

**Test.** `IdenticalDriftTest` is expected to fail.
