# Batches of a lost range kept rows of healthy ranges locked

**Found by** an independent model tester (transactions).

**How it showed.** A node hung with 400 batches whose home range had no majority, and eight that used only healthy ranges. Rows of those eight stayed locked.

**Cause.** A replica ran 256 recoveries at once, oldest first. Those for the lost range timed out, and took the same slots again.

**Fix.** Each home range gets 16 recoveries beyond that limit. The delivery of decisions keeps one limit: a part does not depend on it, because its own range resolves it.

**Test.** `RecoveryFairnessTest`.

**Cost.** None.
