# A locale with a decimal comma disabled the collection of the change log

**Found by** an independent model tester (assumptions), by reading.

**Cause.** The JVM adopts the environment's locale, and RocksDB parses the fractions of `PackCollector`'s options with `strtod`. With a decimal comma, 0.25 becomes 0.

**Fix.** The launcher starts nodes with `LC_NUMERIC=C`.

**Test.** `NodeCommandLineTest`.
