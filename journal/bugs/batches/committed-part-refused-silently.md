# A batch was acknowledged although one of its parts was refused

**Found by** an independent model tester (transactions).

**How it showed.** One batch removed 10,001 copied elements of a list, while a second copied another element with `READTIME` and wrote another table. The second
was acknowledged without its element, in 36 of 36 rounds.

**Cause.** The copy passed its check while the removal was still an intent, and `CopyTombstones` refused it in apply. The commit waited only for the intent's removal.

**Fix.** From feature version 7, a part that copies list elements shares its rows with no other intent: the later prepare is `Overloaded`, and its retry gets the
answer of a serial order. Every other refusal in apply is either excluded for a committed part, or makes it [take smaller steps](committed-part-exceeds-apply-limits.md).
If a part that was prepared earlier is still refused, its replicas count that and remember it (`RefusedParts`), and the client gets an error that says so.

**Rejected.** Refusing such copies in logged batches, which the manual allows. Applying the copy regardless, which can restore a removed element.

**Tests.** `CommittedPartTest.copyOfListElementsSharesItsRowWithNoOtherPart` and `refusalOfAPartOfFormat6IsKeptForItsCoordinator`.

**Cost.** Batches that copy into one row run one after the other.
