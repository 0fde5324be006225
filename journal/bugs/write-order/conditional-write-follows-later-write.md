# A conditional write replaced its client's later write

**Found by** an independent model tester (order), who judged this documented limit fixable.

**How it showed.** A client pipelined `UPDATE ... IF EXISTS` and a plain `UPDATE` of the same cell. The second arrived first, and the row kept the first one's value.

**Cause.** A conditional write takes effect where it is tested, whatever has overtaken it.

**Fix.** If its conditions hold, it is refused after a later plain write of its client to a cell that it writes or tests. A later conditional write [does not refuse it](../../design/late-writes.md#what-remains).

**Tests.** `OvertakenWriteTest.conditionalWriteThatOnlyALaterWriteEnablesDoesNotReplaceIt` was an expected failure. Two tests beside it asserted the wrong answer, and now assert the refusal.

**Cost.** Eight threads of one session with 10% conditional writes on 4 rows got 1.0% refusals instead of 0.4%. Threads that took a lock by `IF NOT EXISTS` and released it by a plain `DELETE` got 1 in 5,689.
