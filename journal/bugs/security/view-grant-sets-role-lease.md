# A grant on one view sets the role lease of all nodes

**Found by** independent model testers (access, clients). **Open.**

**How it shows.** A role with `SCHEMA` on one view sets `max_staleness = '365d'`. While one node is paused, each `REVOKE` then gets `WriteTimeout`. No acknowledged revocation is broken.

**Cause.** The lease is the largest `max_staleness` of any view, so that an isolated node can serve that view.

**Not fixed.** Requiring a wider grant would refuse statements that the manual of 0.4.0 allows. A lease for each view needs a revocation that knows which views a role can read. Neither was tried.

**Test.** `RoleTest.grantOnOneViewCannotLengthenTheRoleLeaseOfAllNodes`, an expected failure.
