# A read error of the metadata made a sole node set its data aside

**Found by** an independent model tester (disks).

**How it showed.** `metadata` failed with `EIO` for 15 s at the start of a one-node cluster. The node moved its data to `set-aside-1/`, and waited to join.

**Cause.** Unreadable metadata counted as proof of another member. The answer was also taken only once, when the whole volume could be failing.

**Fix.** Another member needs evidence at the time of the decision: the metadata, or else the `peers-*` file of the cluster directory.

**Test.** `UnreadableFileTest`.

**Cost.** A node with a read-only cluster directory waits for an operator at a bad sector in `metadata`.
