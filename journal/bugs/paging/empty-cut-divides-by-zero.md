# A later page on an isolated node got `ServerError`

**Found by** an independent model tester (histories). A regression of 0212d7b7.

**How it showed.** 119 of 221 later pages of an `IN` on an isolated node failed with an `ArithmeticException`, and not with `Unavailable`.

**Cause.** `SealedCut` divided a byte limit by the number of its snapshots, and the new cut had reached no replica.

**Fix.** The divisor is at least 1. Such a cut lacks ranges, so it proves nothing.

**Test.** `SealedCutTest.cutWithoutSnapshotsHasNoHistory`.
