# `import` stored a byte order mark in a key

**Found by** an independent model tester (clients).

**How it showed.** Files without a header were concatenated, and imported with `--columns`. The first key of each further file was stored with U+FEFF, and with its quotes.

**Cause.** Only the first mark, and one before a repeated header, was removed.

**Fix.** A record whose first field starts with an unquoted mark is rejected. The parser has misread its quotes by then, so the mark is not just removed.

**Test.** `RowSourceTest.rejectsARowAfterTheByteOrderMarkOfAConcatenatedFile`.
