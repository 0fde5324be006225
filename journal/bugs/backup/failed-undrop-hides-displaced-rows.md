# A failed `undrop` did not name the table with displaced rows

**Found by** independent model testers (backup, history), by reading, and then reproduced.

**How it showed.** The coordinator was cut off after the swap had committed. The error said only that a range was unavailable. Rows that were written during the command stayed in `displaced_N`, which nothing named.

**Cause.** Only the successful result named that table. A failure of the later check for rows also counted as a refusal, although the swap had taken effect.

**Fix.** Each failure after which the swap has or may have taken effect is a timeout that names the table.

**Limit.** If the connection breaks, or the admin API's own 15 s end first, the table's number is unknown, so the error says `displaced_N`. The schema lists the table.

**Test.** `UndropTest.failureAfterTheSwapNamesTheDisplacedTable`, `InterruptedUndropTest`.

**Cost.** None.
