# The Java driver's retry reverses a client's writes

Found by two independent model testers (history; drivers). **Partly fixed.**

## Symptom

One Java session pipelined two writes to each row, and both were acknowledged. The first remained in about 70 of 400 rows while a node was cut off, and
in 57 and 85 of 55,000 rows over two restarts with SIGTERM.

## Cause

The driver retries a request on another node after `Unavailable`, `Unprepared` or a failed socket write, and takes a new timestamp for each attempt. The
retry of the first write then has a higher timestamp than the second.

## No full fix exists

In driver 4.19.4, every attempt passes through `CqlRequestHandler.sendRequest`, which calls `Conversions.toMessage`. That takes a new timestamp unless the
statement has its own. No field of the frame tells a retry from a first attempt, unless the application configures a request id generator.
If the write to a socket fails, `NodeResponseCallback.operationComplete` tries the next node without asking the retry policy.

| | History A | History B |
| --- | --- | --- |
| Program | Issues `north`, and then `south` | Issues `south`, awaits its answer, and issues `north` |
| Driver | The socket write of `north` fails. Its next attempt starts just after the answer to `south` | No retry |
| The nodes receive | `south`, and after its answer `north` with a higher timestamp | The same bytes at the same times |
| Required value | `south` | `north` |

So no rule for applying `north` is right in both, and a refusal fails B, which is every sequential program. The same holds for a speculative execution whose
first attempt stays in the network. If a node that is cut off receives the first attempt, it cannot tell the majority, which again sees B.

## What was done

- A stopping node answered `Unavailable` until its requests had finished. It now serves each connection until that is idle, and closes it. Only a connection
  that stays busy for a second gets refusals. Over two restarts, the reversed rows fell from 49, 12, 30 and 39 to 15, 13, 8, 13, 5 and 5. The rest
  are on connections that were never idle, or were retried by the driver as a connection closed.
- A speculative execution also has a new timestamp. If it has been in flight for 50 ms, and an equal write of its client was proposed meanwhile, it no longer
  replaces another client's value from after that write, and gets `WriteTimeout`. Dropping it silently was rejected: the test compares two nodes' times,
  and an error there would lose a repeated statement. An execution that is delayed before its coordinator by more than the connection explains is still missed.
- The manual says to use `setQueryTimestamp`, as `import` does.

Not provoking the retry was built: `WriteTimeout` in place of every `Unavailable`. One run each:

| Fault | With `Unavailable` | With `WriteTimeout` |
| --- | --- | --- |
| One of three nodes is cut off | 51 of 400 pairs reversed, none failed | None reversed, 56 failed |
| Two restarts | 5 of 46,287 reversed | 2 of 50,485 reversed |

It was not kept. The cut-off node cannot know whether a second write exists, so it would fail the writes of all programs that fail over correctly today,
and the driver's other retries remain.

Announcing a stopping node as removed makes drivers leave it, but one that misses the
later event never returns.

A resend after `Unprepared` comes to the same node, but [restoring its first timestamp](../bugs/write-order/resend-takes-new-timestamp.md) lost other writes.

## Only for sessions that pipeline

A second prototype answered `WriteTimeout` instead of `Unavailable` only if one of the session's last 1,000 writes on that node had overlapped another to its partition. One of three nodes was cut off for 10 s of a 16 s run.

| Stock Java session | With `Unavailable` | Prototype |
| --- | --- | --- |
| Pipelined pairs, in bursts of 100 | 528 of 4,700 reversed, 63 failed | None of 4,500 reversed, 1,371 failed |
| One pair each 20 ms | 116 of 951 reversed, 5 failed | None of 901 reversed, 241 failed |
| 4 threads that await writes to their own rows | 1 of 4,005 failed | None of 4,185 |
| 8 threads that await writes to 4 shared rows | 7 of 12,000 failed | **3,725 of 14,628** |

It was not kept. Threads that share rows look like a pipeline, and get right answers and a working failover today.

## Tests

`RetriedWriteOrderTest`, of which `retryAfterUnavailableStaysBeforeTheNextWrite` and `resendAfterUnpreparedKeepsItsFirstTimestamp` are expected to fail, and
`OvertakenWriteTest.speculativeExecutionWithANewTimestampDoesNotUndoAnotherWriter`.

## Cost

A busy node stops up to a second later. Of the pairs' first writes, 18, 12 and 2 failed with a closed connection in three runs, against 4, 5 and 7 before.
