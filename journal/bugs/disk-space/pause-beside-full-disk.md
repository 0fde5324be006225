# A pause beside a full disk stops all writes

**Found by** an independent model tester (disks).

**How it showed.** One of three nodes was full, and another was paused for 5 s or restarted. All writes then timed out until the full node had space.

**Cause.** By the code, the full node answers heartbeats and so counts as active. The leader therefore suspends the absent voter, and the end of that suspension needs the full node.

**Fix.** **Open.** A voter that refuses entries should not count as active.

**Test.** `PauseBesideFullDiskTest`, which is expected to fail.
