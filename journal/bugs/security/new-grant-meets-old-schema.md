# A new grant opened the view that formerly had its name

**Found by** an independent model tester (access).

**How it showed.** One node's syncs took 3 s. After a swap and then a `GRANT`, about a third of 100 reads through it returned rows of the former view.

**Cause.** A node takes roles from its peers' leases at once, and the schema only from its disk. A grant has only a name.

**Fix.** The role must also have the grant in the metadata by which the statement is planned. Otherwise the node refreshes that, or answers `Unavailable`.

**Rejected.** Requiring metadata as new as the roles would stop all stored roles on a node with a stalled disk, after any change of any role.

**Test.** `RoleTest.doesNotUseAGrantWithAnOlderSchema`.

**Cost.** A node uses a new grant only once it has stored it. Grants on all keyspaces are exempt.
