# The Java driver's retry reverses a client's writes

Found by two independent model testers (history; drivers). **Partly fixed.**

## Symptom

One Java session pipelined two writes to each row, and both were acknowledged. The first remained in about 70 of 400 rows while a node was cut off, and
in 57 and 85 of 55,000 rows over two restarts with SIGTERM.

## Cause

The driver retries a request on another node after `Unavailable`, `Unprepared` or a failed socket write, and takes a new timestamp for each attempt. The
retry of the first write then has a higher timestamp than the second.

## No full fix exists

Take a first attempt that fails in the driver's socket, or that reaches only a node which is cut off. The majority then receives the second write, and
afterwards the first with a higher timestamp. A program that issues the two in that order sends the same bytes, and its later write must win.

## What was done

- A stopping node answered `Unavailable` until its requests had finished. It now serves each connection until that is idle, and closes it. Only a connection
  that stays busy for a second gets refusals. Over two restarts, the reversed rows fell from 49, 12, 30 and 39 to 15, 13, 8, 13, 5 and 5. The rest
  are on connections that were never idle, or were retried by the driver as a connection closed.
- A speculative execution also has a new timestamp. If it has been in flight for 50 ms, and an equal write of its client was proposed meanwhile, it no longer
  replaces another client's value from after that write, and gets `WriteTimeout`. Dropping it silently was rejected: the test compares two nodes' times,
  and an error there would lose a repeated statement. An execution that is delayed before its coordinator by more than the connection explains is still missed.
- The manual says to use `setQueryTimestamp`, as `import` does.

Two options were rejected without a trial. An error that the driver never retries, in place of `Unavailable`, would fail every write that reaches a cut-off
node for as long as it is cut off, and the other causes would remain. Announcing a stopping node as removed makes drivers leave it, but one that misses the
later event never returns.

## Tests

`RetriedWriteOrderTest`, of which `retryAfterUnavailableStaysBeforeTheNextWrite` is expected to fail, and
`OvertakenWriteTest.speculativeExecutionWithANewTimestampDoesNotUndoAnotherWriter`.

## Cost

A busy node stops up to a second later. Of the pairs' first writes, 18, 12 and 2 failed with a closed connection in three runs, against 4, 5 and 7 before.
