# A seed without a DNS record stopped the metadata group of two nodes

**Found by** an independent model tester (disks), as a regression of [the periodic lookup](stale-dns-records-keep-cluster-down.md).

**How it showed.** With the name of a planned third node in `seeds`, a restart of the first node left schema changes `Unavailable` until `confirm-disks`.

**Cause.** Unknown names were now kept, and the sole voter awaited them like any seed.

**Fix.** It awaits an unknown name only until another member has checked its disk. 0.4.0 never awaited one, and did not start if all other names were unknown.

**Test.** `UnresolvedSeedTest`.

**Cost.** Such a name does not reveal an old disk if the other member's record is as old.
