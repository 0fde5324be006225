# A node that missed the end of its removal accepted a dropped role

**Found by** an independent model tester (access), from the code.

**How it showed.** In the simulation, a node was cut off just after its last range had moved. It was recorded as removed while alive, and honoured a role after an acknowledged drop.

**Cause.** A revocation waited only for nodes that were removed in their absence. It assumed that any other stops at once.

**Fix.** A removed node counts as a lease holder until it has released its lease. It does so as it applies its removal, with a request of duration 0 to each peer. No peer renews a removed node's lease.

**Rejected.** Waiting without a release, which would fail every revocation for a raised `max_staleness` after each `remove-node`.

**Tests.** In `RevocationTest`: `dropWaitsForTheLeaseOfANodeThatIsIsolatedAsItsRemovalCompletes` and `nodeThatLearnsOfItsRemovalReleasesItsLease`. On four processes with `max_staleness = '1h'`, a `DROP ROLE` right after `remove-node` took 0.09 s.

**A regression of that fix,** found by an independent model tester (views and access). After an ordinary removal and the restart of one member, every revocation got `WriteTimeout` for an hour under `max_staleness = '1h'`.
Each grant of a lease now lists the released nodes, so a restarted or new member learns them (`releasedLeaseStaysKnownThroughARollingRestart`, which failed before).

A restart of all nodes still lost the release. From feature version 7, the metadata leader commits it (`releasedLeaseStaysKnownThroughARestartOfAllNodes`, which failed before).
On four processes, a `DROP ROLE` after such a restart took 0.3 s, and had got `WriteTimeout` before.

**Cost.** One metadata entry for each removal. Before `upgrade --finalize` a release is not stored (an expected failure), and a node of 0.4.0 sends none. If a member learns of none, revocations wait until a lease after the removal at most. With a raised `max_staleness` they are committed, but get `WriteTimeout`.
