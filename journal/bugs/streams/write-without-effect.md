# A write without effect appeared as an update

**Found by** an independent model tester (streams).

**How it showed.** A delete of a null column or an absent map key, or one that lost by its timestamp, gave an `update` with equal rows.

**Cause.** Any change of the stored record counted, also a new tombstone or an old liveness marker.

**Fix.** From feature version 7 on, an `update` needs a value that was stored or removed (`WriteEffects`). A rewrite of an equal value still counts, by its new stamp.

**Test.** `ChangeStreamTest.omitsWritesThatOnlyAddATombstoneOrAnOldLivenessMarker`, which fails with the old rule.

**Cost.** One comparison of the two rows for each write to a table with a stream. It was not measured.
