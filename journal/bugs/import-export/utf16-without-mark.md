# `import` stored UTF-16 without a byte order mark as UTF-8

**Found by** an independent model tester (clients).

**How it showed.** Each ASCII row of a table with text columns was stored under a key with NUL characters, which a corrected import did not replace. UTF-16BE ended with exit code 0.

**Cause.** Names match without their punctuation, which includes NUL, and the check for NUL ran only if no name matched.

**Fix.** `CsvHeader` refuses a header with a NUL, and a file in which each separator and line end is beside one, which covers `--columns`. The error names `--encoding`.

**Tests.** `CsvDialectTest.refusesAWideEncodingWithoutAByteOrderMark` and `keepsNulCharactersInValues`.

**Cost.** A UTF-8 file is refused too, if all its separators and line ends are beside a NUL.
