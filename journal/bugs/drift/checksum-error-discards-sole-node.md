# A checksum error in a small file made a sole node set its rows aside

**Found by** an independent model tester, as a suspicion, and then reproduced.

**How it showed.** One bit of `metadata` or `identity` was changed in a one-node cluster. The node moved all its data to `set-aside-1/`, and waited to join a cluster that had no other member.

**Cause.** Only [read errors](metadata-read-error-discards-sole-node.md) asked whether another member exists.

**Fix.** `SoleNodeRepair` runs before the start. It writes a damaged or deleted `identity` again if the metadata lists exactly one member, at this address. It moves a damaged `metadata` to `damaged-metadata` if no peer
is recorded. The node then continues as without that file: it replays its log, or waits with its rows in place if that is trimmed.

**Limit.** If both files are damaged, nothing shows that the node was alone, and it sets its data aside.

**Test.** `UnreadableFileTest.aSoleNodeKeepsItsRowsAfterAChecksumError`.

**Cost.** Each start reads both files once more.
