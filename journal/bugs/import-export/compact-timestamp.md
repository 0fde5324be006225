# `import` stored `203005060705` as a time in 1976

**How it showed.** A column in the form `yyyyMMddHHmm` was stored on 1976-06-07, with exit code 0. In a key, a corrected import did not replace those rows.

**Cause.** Every number of 12 digits counted as milliseconds, which covers the years 1973 to 2001.

**Fix.** `TimestampFormat` rejects 12 digits that are also a valid time in any of six compact forms, three of them with a two-digit year. `--timestamp-format` names the form, and also reads
epoch seconds, 14 and 17 digits, and compact dates. With the option, a number of another length or of a too small unit is rejected.

| Option | Why not |
| --- | --- |
| Reject all 12 digits | It breaks files with times before September 2001, although about 98% of those are unambiguous (estimated from the valid fields) |
| Also reject 13 digits that fit IBM's `1yyMMddHHmmss` | Those are ordinary milliseconds of the years 2001 to 2033 |
| Accept any `DateTimeFormatter` pattern | `YYYY`, `hh` and `mm` for the month would misread silently |

**Tests.** `ValueParserTest.refusesDigitsThatMayBeAnotherTime` and `readsNumbersInTheNamedTimestampFormat`.

**Cost.** A file of milliseconds before September 2001 can have rejected lines until it is imported with the option.
