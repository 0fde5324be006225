# Two rows got one Kafka key

**Found by** an independent model tester (reports).

**How it showed.** The rows `::ffff:192.0.2.7` and `192.0.2.7` had the same record key, and a map with both lost an entry.

**Cause.** `InetAddress` converts an IPv4-mapped address. Zero-length values became null, and the duration `0s` an empty string.

**Fix.** A mapped address keeps its prefix, a zero-length value of a type that becomes a string is the empty string, and `0s` is `0s`. **Still open:** a zero-length number or timestamp becomes null, because its Connect schema has no other value for it. As a clustering value, it gives the key of the static row.

**Test.** `ValueConverterTest`, with one expected failure.
