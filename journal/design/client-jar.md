# A client jar for what no server can tell apart

## Problem

Four wrong answers of 0.3.0 need [different outcomes for equal requests](indistinguishable-histories.md): a retry of the Java driver with its new
timestamp, a read between two pipelined writes that share some cells, a pipelined condition, and a logged batch before a condition.
Only the client knows the order.

## One timestamp for all attempts

| Option | Result |
| --- | --- |
| `setQueryTimestamp` in the application, as the manual advised | Every call site must change. The server must still estimate when the write was issued: with a node cut off, 24 to 44 of 400 pairs were `Invalid` |
| A `TimestampGenerator` | The driver calls it for each attempt, without the request |
| A retry policy that returns a statement with a timestamp | It does not know the first attempt's timestamp. Speculative executions, `Unprepared` and failed socket writes bypass it |
| **A `RequestIdGenerator`** | `CqlRequestHandler` asks it once for a request, and lets it change the statement of each attempt. `reference.conf` activates it. It exists since 4.19.1, and a session has only one |

Reading the driver's source changed the prototype in four ways:

- The next page of a read is a copy of the changed statement, so all pages would have had the first one's timestamp. Nodes check their clocks by
  those, so reads are left alone.
- `ExecutionInfo` returns the changed statement too. Executed again, it would have lost to the writes in between. A declared timestamp is therefore replaced.
- A generator of the application may repeat or step back, and so cannot be declared. A stable timestamp without the declaration causes the refusals of
  the first row, so such a session is left alone.
- A jar cannot add `STARTUP` options, and explicit timestamps share the connection. So the declaration is in each request's custom payload.

## The ordered session

A queue for each routing key was not enough. A text statement has no routing key, and a prepared `BEGIN BATCH` has only that of its first write. Making
those wait for the whole session would give an application of text statements one write per round trip. So a small parser finds tables and keys, and
whatever it cannot evaluate counts for its table. Prepared statements with a marker for each key column skip it.

A write waits for the last earlier write of each of its partitions. Edges point only backwards, so batches cannot deadlock.

| After a timeout | Result |
| --- | --- |
| Fail the waiting successors | Refuses work that succeeds today, and a write that is submitted a moment later has the same problem |
| Wait some seconds more | A delay has no bound |
| **Go on, and mark each write as sequential** | The server may discard a marked write that was overtaken, since its client no longer waits for it |

Counting the wait against the request timeout would fail the end of any burst of over 2 s on a healthy partition. Not counting it lets 1,000 writes to an
unavailable partition take 2,000 s. So a write fails unsent only after 10 s in which none of its predecessors was answered.

## Measured

[The manual](feature-measurements.md#the-client-jar) has the throughput. On spread keys the differences are within the noise, and the client's CPU time rises by about 1.5 µs a
write for the jar and 5 to 8 µs for the wrapper. One partition falls from 23,000 to 930 writes/s, which is one synced round trip each. That is why the wrapper is
not active by default. Merging waiting writes into a batch was not built: they would share a timestamp and a failure.

Three sessions each pipelined a write, a condition on it and another write to about 3,000 rows, while one of three nodes was paused for 4 s. This was before the server
read the declaration.

| Three runs | Stock driver | With the jar | Ordered session |
| --- | --- | --- | --- |
| Conditions that were false | 2,514; 2,334; 1,962 | 2,437; 2,308; 1,921 | 0 |
| `Invalid` | 0; 1; 1 | 1; 1; 0 | 0 |
| Timeouts and `Overloaded` | 270; 18; 416 | 314; 21; 401 | 485; 158; 42 |

The conditions were text, which the driver sends to the paused node in turn. The last row varies too much to rank the three, so the runs were repeated with prepared
conditions, once the server read the declaration. The stock driver then had 2,181 to 2,568 false conditions in 3,800 rows and 14 to 20 timeouts; the ordered session had none, and 10 or 11. Neither had an `Invalid`.

On one Cassandra 5.0.9 node, which accepted the payloads, 108 of 120
conditions were false with the stock driver, and none in an ordered session. The wrapper also ran on Java 17 with the drivers 4.19.0 and 4.19.1.

## What it does not do

Preparing again after `ALTER TYPE ADD` would fix nothing. The Java driver refuses to encode a value with more fields than its statement knows
(`ClientJarIT`); the drivers that silently omit the field are Python's and Node's.

The jar is for Java 11. With release 8, javac warns that it cannot load `@NullMarked`, and the build treats warnings as errors.
