# A peer that started without DNS refused a moved node

**Found by** reading the code, and then reproduced on node processes.

**How it showed.** Node 2 moved to a new address, and node 1 accepted it. Node 1 then restarted without a record for that name, and refused node 2 as a copy.

**Cause.** `NameVerifier` kept its last successful lookup only in memory.

**Fix.** `PeerNameResolver` stores it in the file `peer-names`, and uses it only if a lookup fails.

**Wrong guess.** A stored lookup is part of a disk snapshot, which seemed to let the snapshot of a majority [confirm itself](../../design/changing-machines.md#addresses). But it holds the address of the original,
from the node's own resolver. It confirms only a clone at that same address, which is as undetectable for a node that has never moved.

**Test.** `AddressChangeIT.peerThatRestartsWithoutDnsAcceptsANodeThatItHasVerifiedBefore`.

**Cost.** One small file, written when a moved peer's address changes. A node that moves during the outage is still refused until it ends.
