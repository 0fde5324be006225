# A replica with an unreadable state did not count as a restarted voter

**Found by** an independent model tester (storage).

**How it showed.** One node died, and another with `disk_is_never_restored` restarted with a damaged `MANIFEST` in a range directory. The range had no leader until `confirm-disks`.

**Cause.** A replica counted only if its state was not behind its log's base, for fear of an outdated membership.

**Fix.** That condition is gone: Raft takes no membership from such a state, and its log and vote are intact. If it has the longest log and no membership, it learns that from a snapshot of the other replica.

**Test.** `LostRangeStateTest`, also with a survivor that is behind.
