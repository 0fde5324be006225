# `import` merged the rows of a TSV file that has bare quotes

**Found by** an independent model tester, as a lead, and then reproduced on a node.

**How it showed.** Two lines had the ditto mark `"` in the same column. `import` stored one row, whose value was the text between the marks, and exited with 0.

**Cause.** TSV was parsed as CSV with tabs. Spreadsheets quote such files, but many programs do not, and the merged record has the expected number of fields.

**Fix.** With tabs as separators, a record is rejected if its first and last line are complete rows when their quotes are text. The message names both readings.
A quoted name in the header, as in an export, or `--escape '"'` states that the file uses quotes.

**Rejected.** The same rule for commas, because a quoted address with a line break and commas is ordinary CSV.

**Test.** `CsvDialectTest.rejectsTabSeparatedLinesThatAreRowsIfTheirQuotesAreText` failed before.

**Cost.** A quoted value whose own tabs and line breaks look like rows needs `--escape '"'`, as does one with a line break in a file of one column. A field that both starts and ends with a quote is still read as quoted.
