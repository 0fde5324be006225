# Two replicas that drift alike outvote the correct one (open)

**Found by** the history checker, [once](../../design/compact-header-miscompilation.md), when the JDK miscompiled a key.

**How it showed.** In a simulated cluster, two replicas skip one update. It is acknowledged, and the third replica is replaced by their rows.

**Cause.** Equal delta chains of a majority count as proof, and no replica audits an entry on which a majority agrees.

**Why it is open.** The launcher's flags avoid the only known trigger. An audit before the minority is replaced might find a skipped write, but runs the same code as the drifted apply. No fix was tried.

**Test.** `IdenticalDriftTest` is expected to fail.
