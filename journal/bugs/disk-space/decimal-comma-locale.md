# A locale with a decimal comma disabled the collection of the change log

**Found by** an independent model tester (assumptions), by reading.

**How it showed.** Under `de_DE.UTF-8`, a JVM that set `blob_garbage_collection_age_cutoff` to 0.5 left `0,000000` in RocksDB's options, and `0.500000` with `LC_NUMERIC=C`.

**Cause.** The JVM adopts the environment's locale, and RocksDB parses the fractions of `PackCollector`'s options with `strtod`.

**Fix.** The launcher starts nodes with `LC_NUMERIC=C`.

**Test.** `NodeCommandLineTest`.
