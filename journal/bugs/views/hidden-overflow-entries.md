# An index lookup made no progress among hidden overflow entries

**Found by** an independent model tester (views), in the code. It was not shown on real processes.

**Cause.** A lookup reads a term's overflow entries and its own from one snapshot. If the former filled the result, it halved the keys at the middle entry. But entries that a rebuild has hidden count
towards the replica's limit of 50,000 records without being returned, so the batch was empty, and the page repeated it until its timeout.

**Fix.** Such a lookup halves the tokens that the read has examined. If they are one, all rows of that partition are candidates.

**Test.** `HiddenIndexEntriesTest`, with a fake replica.

**Cost.** Up to 64 further reads of 50,000 records before one huge partition, until a repair has deleted the hidden entries.
