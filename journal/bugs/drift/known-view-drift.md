# A view replica answered after a scan had found it incomplete

**Found by** an independent model tester, from a suspicion raised by reading the code.

**How it showed.** One replica lacked 50 of 200 view rows. A new node's peer copy compared it with another and logged that one of them needed
a repair. None started, and the replica kept answering with 150 rows.

**Cause.** Only a repair acted on its findings. Three other scans just logged or counted theirs.

**Fix.**

| Scan | Now |
| --- | --- |
| A peer copy finds that its two peers differ | It tells both, until each has flushed the clearing of those segments. They refuse reads and rebuild them |
| A peer copy's source meets a damaged row | The range is replaced once the move has ended. Reads refuse such a row meanwhile, as before |
| `repair --dry-run` finds that a segment differs | The segment is cleared and rebuilt. Later dry runs and the next repair still count it |

**Rejected.** Starting a repair would spare the right peer, but the wrong one would answer until every view row had been scanned. Telling the
two apart takes a scan of the base range, which is all that the rebuild takes.

**Tests.** In `PeerCopyTest`: `rebuildsTheRowsThatAPeerWasFoundToLack`, `replacesARangeInWhichItsSourceHasMetADamagedRow` and
`rebuildsTheRowsThatADryRunFindsMissing`. `RepairIT` asserted that a dry run copies no row, and was split in two.

**Cost.** If two peers differ, their view range can be unavailable until the first has scanned those base ranges again. A dry run is no longer
free of writes. The request of a peer copy has one more field.

**What remains.** A dry run still replaces no base replica ([dry-run-source.md](../repair/dry-run-source.md)).
The notification [is now durable](restart-forgets-peer-drift.md).
