# With one broken link, a node's large batches always failed

**Found by** an independent model tester (core).

**How it showed.** With the link to the leader of the home range broken, every logged batch of 400 partitions through that node was aborted.

**Cause.** The leader ignored the lease of a coordinator that it could not reach, although the renewals arrived through a third node.

**Fix.** A lease that was renewed while its coordinator was unreachable counts for its whole 2 s.

**Test.** `LargeTransactionTest.transactionIsNotAbortedIfItsRequestsAreRelayed`.

**Cost.** If such a coordinator also dies, its rows stay locked for 2 s. A batch of up to 64 partitions has no lease, so over a broken link it is still repeated if it takes over 200 ms.
