# `undrop --as` created view names above the limit

**Found by** an independent model tester (operator tools).

**How it showed.** A table name of 222 characters gave a view name of 225, which no statement could create again.

**Cause and fix.** Only a restore checked the prefixed names. `RestorePlan`, which both use, now refuses them.

**Test.** `UndropTest.refusesTargetNameThatMakesAViewNameTooLong`.

**Cost.** A table with a view name of over 220 characters can come back only under its own name.
