# `import` strips the apostrophe of a foreign file (partly fixed)

**Found by** reading the code, and then reproduced by a test.

**How it showed.** Under the header `id,"note"`, the quoted text `'-' means unknown` was stored without its first character.

**Cause.** Every partly quoted header counted as that of an export, which escapes formulas with an apostrophe.

**Fix.** An export quotes a name that needs no quotes only if it is the first. A header with another such name is foreign, so its apostrophes stay.

**What remains.** A foreign file with the header `"id",note` and quoted text [has the bytes of an export](../../design/indistinguishable-histories.md#other-systems-data).

**Test.** `CsvDialectTest.keepsTheApostropheInAFileThatIsNoExport`. `keepsTheApostropheInAForeignFileWithTheQuotesOfAnExport` is expected to fail.

**Cost.** None.
