# The warning about an oversized view key was false, and showed a key

**Found by** independent model testers (access, clients).

**How it showed.** A node warned that a view refuses reads, although its filter excluded the row. The line had the row's primary key and a Java object's name.

**Cause and fix.** `OmittedRowFinder` logged its first tracked row. It now warns once a row is in the view, and leaves the keys to `status`.

**Test.** `OmittedRowTest.warnsWithoutAKeyAndOnlyOnceARowIsInTheView`.

**Cost.** None.
