# Equal map keys with different bytes hid an overtake

**Found by** an independent model tester (write order).

**How it showed.** A client issued `m[1.5] = 1` with a condition, and then `m[1.50] = 2`. The first arrived last, and replaced the second in 10 of 10 trials. With equal bytes it was refused.

**Cause.** `RowAccessCollector` derived an element's bit from the key's bytes, so the two writes seemed to name different elements.

**Fix.** From feature version 7 on, a key type with equivalent values hashes the key encoding, as `ElementHashes` does.

**Test.** `LateWriteTest.lateConditionalWriteIsRefusedAfterItsClientHasSetAnEqualKey`.

**Cost.** One encoding for each such key. A write from before the finalization keeps its old bits.
