# Two rows got one Kafka key

**Found by** an independent model tester (reports).

**How it showed.** The rows `::ffff:192.0.2.7` and `192.0.2.7` had the same record key, and a map with both lost an entry.

**Cause.** `InetAddress` converts an IPv4-mapped address. Zero-length values became null, and the duration `0s` an empty string.

**Fix.** A mapped address keeps its prefix, a zero-length value of a type that becomes a string is the empty string, and `0s` is `0s`. A zero-length number or timestamp stays null, because its Connect schema has no other value for it. A record key with one, which equalled that of the static row,
gets the further field `rangeview_zero_length`. Only such keys have it, so every other key keeps its bytes and its Kafka partition. A substitute value would have collided with a real one.

**Cost.** Such a row's key changes once. **Still open:** in a record's value, and inside a tuple or user type of a key, a zero-length number or timestamp equals a null.

**Test.** `ValueConverterTest`, and `ConnectorIT.aRowWithAZeroLengthClusteringValueHasAnotherKeyThanTheStaticRow`. The former has an expected failure for values.
