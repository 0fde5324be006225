# A cursor expired on all replicas although its changes were retained

**Found by** an independent model tester (clients).

**How it showed.** One page had a change that left a large collection unchanged, a `TRUNCATE` whose rows were released, and a change of a row whose collection had become equal through the expiry of an element.
Each replica answered that the cursor had expired. With `LIMIT 1` it returned every change.

**Cause.** `LargeValueResolver` looked for each value in only the first row that referred to it. No image holds a value that an expiry has produced, so the later change lacked it.

**Fix.** It looks in the row of each change until it has the value.

**Wrong guess.** The first test ended with the expiry, and passed without the fix. It needs a later change of that row.

**Test.** `ChangeStreamTest.loadsALargeValueFromItsRowAlthoughATruncatedRowOfThePageHadAnEqualOne` failed before.

**Cost.** One point read for each change that refers to a replaced large value, instead of one for each such value of a page.
