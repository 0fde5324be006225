# A peer that starts without DNS refuses a moved node (open)

**Found by** reading the code, and then reproduced on node processes.

**How it showed.** Node 2 moved to a new address, and node 1 accepted it. Node 1 then restarted without a record for that name, and refused node 2 as a copy.

**Cause.** `NameVerifier` keeps its last successful lookup only in memory.

**Why it is open.** A stored lookup is part of a disk snapshot, so the snapshot of a majority [could confirm itself](../../design/changing-machines.md#addresses), and two clusters would take writes. No fix was tried.

**Test.** `AddressChangeIT.peerThatRestartsWithoutDnsAcceptsANodeThatItHasVerifiedBefore` is expected to fail.
