# A distant site counted as slow after a join

**Found by** an independent model tester (core).

**How it showed.** With one broken link between three sites of one node each, the third node handed over its work as slow, and up to 27% of the index lookups failed on all nodes.

**Cause.** During its join, a node took round trips to peers that its metadata lacked for local ones. Without a peer in its site it never replaced that sample, so every distance was 0.

**Fix.** `SiteDistances` records a round trip only between members.

**Test.** `SiteDistancesTest.takesNoRoundTripToAnUnknownNodeForALocalOne`.
