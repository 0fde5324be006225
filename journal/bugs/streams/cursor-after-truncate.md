# A current cursor expired after a `TRUNCATE`

**Found by** an independent model tester (streams).

**How it showed.** A consumer whose last change was a truncation failed at a restart after `cdc_retention_seconds`, although it had missed nothing.

**Cause.** The position that went with the merged truncation was before each range's record of it, and no later change stored another.

**Fix.** That position now follows those records.

**Test.** `ChangeConsumerTest`.
