# A node that starts without DNS refuses a peer that moved while it was down

**Found by** an independent model tester (operator tools). Open.

**How it showed.** The node refused the peer until DNS returned. Its log said that the name "resolves to" the old address.

**Cause.** The [stored lookup](moved-node-refused-without-dns.md) predates the move. Only the node's own resolver tells a moved peer from a snapshot on another machine, so the refusal is the safe answer.

**Changed.** The log says "last resolved to", and names an outage of DNS as a cause. No fix was tried.

**Test.** `AddressChangeIT.peerThatRestartsWithoutDnsAcceptsANodeThatMovedWhileItWasDown` is expected to fail.
