# A node that was being removed renewed a stale role lease

**Found by** an independent model tester (access).

**How it showed.** A stopped node was given to `remove-node`, and started again beside a member that was cut off. 30 s after an acknowledged `DROP ROLE`, the role overwrote rows through that member.

**Cause.** `RevocationBarrier` passed over one absent member, and also over each member that is being removed. Two nodes thus lacked the change, and renewed each other's leases.

**Fix.** A member that is being removed in its absence counts as the one absent node. A node that knows of a removal asks that peer for no lease.

**Rejected.** Letting a restarted node grant no lease: the two see exactly what two survivors of a lost metadata group see, whose roles must work.

**Test.** `RevocationTest.nodeThatIsBeingRemovedRenewsNoLeaseAfterAnAcknowledgedDrop`.

**Cost.** While a dead node's share moves and another node is unreachable, a revocation gets `WriteTimeout`, as with any two absent nodes. That holds even if the dead node stays down, which the others cannot know.
