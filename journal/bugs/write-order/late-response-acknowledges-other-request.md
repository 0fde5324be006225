# A late response acknowledged another request

**Found by** an independent model tester (assumptions).

**How it showed.** With default settings and no fault, the Python driver 3.25 kept 6,000 unlogged batches in flight, and 2,779 of 2,978 acknowledged ones were
missing. Reads of a role with a low priority returned other partitions' rows.

**Cause.** `RequestPacer` let requests wait for 50 s, which suits cqlsh's timeout of 60 s. The driver's default is 10 s, and before 3.26 it then gives the stream id to
a later request. The node answered the old one on that id. By their sources, the Java drivers 3 and 4, the Node driver and gocql keep an id until its response.

**Fix.** `LateResponseGuard` omits a response whose id has arrived again, and holds one from 80% of the assumed timeout until the client cannot be about to reuse
the id. A request's age includes its time in the socket, by its timestamp, which covers a paused node. After a reuse, waiting requests are refused at half of that timeout.

**Rejected.** Short waits for this driver: cqlsh 6.1 on it cannot be told from an application, and stalls after any error. No answer after 8 s: that fails every
client that has raised its timeout.

**Wrong guesses,** each seen with a timeout of 3 s on a saturated client:

| Attempt | Result |
| --- | --- |
| The age from `ClientClock`, and refusing every request whose id was reused | 2,548 of 17,084 missing. That clock follows a lasting backlog |
| An own clock offset | 959 of 15,985. A falsely acknowledged request frees its id, so it looked abandoned, and was refused |
| Running every request that may have been acknowledged | 2,216 of 6,948. The backlog was in the client, so the first reused id arrived seconds after the first timeout |
| Also taking a timestamp before the answer as a timeout | 246 of 6,721, but `COPY FROM` failed: cqlsh sleeps between taking a timestamp and taking an id. Removed |

**Bugs of the first fix,** found by another independent model tester:

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a pause of 12 s, all reads of 100 KB rows on a connection timed out for good | Held responses filled its `ReadWindow`, and abandoned reads then ran first | Neither counts there |
| After a pause of 9.5 s, 19 to 25 of 400 reads exceeded a timeout of 30 s | A hold lasted for 300 further requests | The guard follows the order of the driver's free ids, and holds a response only around its id's turn |
| After the client's clock stepped back by 15 s, half of its reads timed out, and some were wrong | Its timestamps stood still, which looked like a delay | Steps of a few microseconds reset the clock's offset |
| Partitions of 4 s gave thousands of wrong results | A response of 8 s could be retransmitted for 8 s more | `TCP_USER_TIMEOUT` follows the age of the responses |
| After a pause of 11 s, a callback of 1 s gave up to 41 wrong results | 0.3 s without a request counted as idle | Once a timeout has been seen, that takes 2 s. Pauses without such a callback have also given wrong results, whose cause is not known |
| A callback of 12 s closed the connection, under a timeout of 60 s | `TCP_USER_TIMEOUT` also covers a full receive window | **Not fixed** |
| Over a link of 8 Mbit/s, 735 of 1,362 results were wrong, as in 0.4.0 | Timely responses waited in queues | **Not fixed.** Counting the time since the queue was empty left 582 wrong, and its measured speed 390. Adding the kernel's round trip left 254, and was removed |

**Still open.** The driver can time out with a timely response unread in its socket, or with the request still in its own queue. The node gets the same bytes as from a client that has read
the response. With a timeout below the default, a saturated client therefore still loses acknowledged batches. With the default, it must lag by over 2 s: one of five runs of the low-priority
reads had 17 wrong results of 22,173, on a machine with a load of 3.5 for each core, and with the removed attempt in place. Three runs of the batches on these builds lost none, nor did two with 20 s.

**Tests.** `ReusedStreamIdTest`, which also has the open case; `LateResponseGuardTest` and `RequestPacerTest`.

**Cost.** Only for this driver before 3.26: a busy connection gets no response between 8 and 12 s after its request, nor until that id's turn has passed. It is closed if the client's kernel acknowledges nothing for 9 s, or for as little as 1 s while responses are slow.
Single writes of the Python and Node drivers wait for 6 s, not 8. `COPY FROM` of 400,000 rows with six processes took 17 s, against 19 s before (one run each).
