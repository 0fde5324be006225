# `import` stored UTF-16 without a byte order mark as UTF-8

**Found by** an independent model tester (clients).

**How it showed.** Each ASCII row of a table with text columns was stored under a key with NUL characters, which a corrected import did not replace. UTF-16BE ended with exit code 0.

**Cause.** Names match without their punctuation, which includes NUL, and the check for NUL ran only if no name matched.

**Fix.** `CsvHeader` refuses a header with a NUL, and a file in which each separator and line end is beside one, which covers `--columns`. The error names `--encoding`.

**Tests.** `CsvDialectTest.refusesAWideEncodingWithoutAByteOrderMark` and `keepsNulCharactersInValues`.

**Cost.** A UTF-8 file is refused too, if all its separators and line ends are beside a NUL.

**An incomplete fix.** An independent model tester (streams) imported such a file with `--columns`. One byte of a letter such as U+043B equals a delimiter, which passed the check.
A file is now also refused if it has a delimiter with the neighbouring bytes of UTF-16 for every tenth line (`CsvDialectTest.refusesUtf16WhoseLettersHaveTheByteOfADelimiter`).

**A regression of the second fix,** which another model tester found: `import` refused an export whose text values held such bytes. The count of delimiters now applies only with `--columns`
(`CsvDialectTest.keepsAValueThatLooksLikeUtf16BelowAHeader`).

**Open.** A file without a header whose fields all start and end with characters above U+08FF can still pass. From two lines of Chinese in UTF-16LE, `import --columns` stored two garbled rows, rejected three lines and exited with 1.
`CsvDialectTest.refusesUtf16WithoutAHeaderWhoseFieldsHaveOnlyChineseCharacters` is expected to fail. No further fix was attempted.
