# The intact replica failed its audit, and an operator kept the other

**Found by** the simulation: `witness_drift` seed 93 with `transactions`, at 9216da41. A replica skipped a delete at index 550 while the third was down.

**Cause.** The drifted replica listed 550 and failed its audit, as it should. The intact one lost power, and began its audit 15 s after that entry.
`change_log_retention` was 3 s, so the entries after the last match of a majority were trimmed. An audit that cannot list its entries fails. So both had failed,
and the status named neither. With the default retention, this takes an outage of three hours.

**Wrong guess.** We expected a later write without effect, as in [an earlier tie](../membership/runbook-cannot-choose-a-copy.md). There was none.

**Fix.** Age no longer trims a record after the stored index of the last match of a majority. The seed now replaces the drifted replica at 25 s, without an operator.

The limit in bytes still trims such records, because it protects the disk. From feature version 7, the same write stores their candidates (`TrimmedCandidates`), and the audit lists those first.
Release 0.4.0 would keep that record through a snapshot, so it is not written while a rollback is possible.

**Limit.** As without a trim, an audit with over 256 candidates fails.

**Test.** `LateAuditTest`. Its case with a limit of 4 KiB had expected the new value in all 100 rows, although 11 writes are refused as not applied. It now expects exactly the others, on both replicas, and fails without the fix.

**Cost.** One read for each range and trimming, and a second pass over trimmed records that no majority has verified.
