# A removed node accepted a dropped role

**Found by** an independent model tester (access).

**How it showed.** With `max_staleness = '1h'`, a partitioned node that the cluster had replaced served view rows to a dropped role.
With default settings, two removed nodes that reached only each other accepted its logins.

**Cause.** `RevocationBarrier` ignored the leases of removed nodes, and any one peer renews a lease.

**Fix.** Each member reports its longest grant to a node that was removed while unreachable, unless a member has taken that node's address.
The barrier waits for those grants.

**What remains.** Waiting for the members' grants does not cover a lease from another node that is cut off too. Two such nodes cannot tell their
removal from the death of all others, during which roles must work. The members could only refuse every revocation for good.

**Tests.** In `RevocationTest`: `dropIsNotAcknowledgedDuringTheLeaseOfARemovedNode`, and `removedNodesDoNotRenewEachOthersLeases`, which is
expected to fail.

**Cost.** Removing a dead node no longer ends the wait for its lease. Under a raised `max_staleness`, revocations are committed but get
`WriteTimeout` for that long. One more field in `VersionReport`.
