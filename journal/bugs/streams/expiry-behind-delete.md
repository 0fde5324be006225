# A deleted row appeared as an expiry

**Found by** earlier testing, which left an expected failure.

**How it showed.** A row whose TTL ended after a large delete had covered it, and before a step had reached it, appeared as `expire`.

**Cause.** The recorder put an expiry before any unfinished delete, whichever had come first.

**Fix.** It compares the delete's time with the row's first expiry, in expiry steps, delete steps and writes alike. It needs feature version 7.

**Test.** `ExpiryBehindDeleteTest`.

**Cost.** None measured. A row of which only some values expire in between still has an `update` before its `delete`.
