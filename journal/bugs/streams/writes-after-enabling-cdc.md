# Writes after `cdc = true` were not recorded

**Found by** an independent model tester (streams).

**How it showed.** A node was paused for 60 ms during the `ALTER`. 77 of 720 writes that it got after the acknowledgement never reached the stream.

**Cause.** Options are no part of a plan, so `SchemaChanger` did not wait for the ranges. A leader that lacked the new schema proposed writes before it.

**Fix.** A change that starts a stream or lengthens its retention is acknowledged once every range has applied it (`ChangeStreams.extendsStream`).

**Checked elsewhere.** A repeated `ALTER TABLE` without effect already waits for the ranges. So does the first backup of an archive, before it opens its snapshots. A new table takes no write before its range has it.

**Test.** `StreamStartTest`. Both cases fail without the wait.

**Cost.** Such an `ALTER` times out while a range has no majority.
