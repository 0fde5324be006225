# A partly applied statement got Invalid

**Found by** an independent model tester (transactions).

**How it showed.** `DROP TABLE` interrupted a counter batch on 3,000 partitions, which got `Invalid`. After `undrop`, 384 counters included it.

**Cause.** A statement whose tables were gone was planned again, on the assumption that its applied writes had gone with them. `undrop` had ended that. After
`TRUNCATE`, those writes were applied a second time.

**Fix.** That exception is deleted. Once any partition may have been written, every failure is `WriteTimeout`.

**Rejected.** Planning again only the statements that are safe to repeat would still let the second plan end in a definite error.

**Tests.** `CounterTest.reportsATimeoutIfItsTableIsRemovedAfterSomeIncrements`.

**Cost.** A write to several partitions that runs during a `TRUNCATE` can get `WriteTimeout`.
