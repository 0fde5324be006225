# A read by the whole view key found no row

**Found** while aggregate views were built, whose stored keys also continue after the last clustering value.

**How it showed.** With `tariffs (price decimal PRIMARY KEY, depot int)` and a view keyed `(depot, price)`, `WHERE depot = 1 AND price = 1.0` returned nothing. A read of the partition had the row. Release 0.5.0 has the defect.

**Cause.** The partitions `1.0` and `1.00` are different rows with equal clustering values, so such a view's key ends with the base partition's key. The point read for a whole key matched only the key without that suffix.

**Fix.** A view with a key column whose type has equivalent values is read by prefix.

**Test.** `EquivalentValueTest.readOfAWholeViewKeyReturnsEachEquivalentRow`, which failed before. `ViewEqualityTest` has such keys, but reads its views only by scans.

**Cost.** Those reads use an iterator instead of a lookup.
