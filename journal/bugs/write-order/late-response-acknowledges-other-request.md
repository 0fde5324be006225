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
| A callback of 12 s closed the connection, under a timeout of 60 s | `TCP_USER_TIMEOUT` also covers a full receive window | `DeliveryTimeout` turns it off while that window is closed |
| Over a link of 8 Mbit/s, 735 of 1,362 results were wrong, as in 0.4.0 | Timely responses waited in queues | Counting the time since the queue was empty left 582 wrong, and its measured speed 390. Adding the kernel's round trip left 254, and was removed. A response now waits in the guard until the socket has room, and its age is checked then. See below |
| A link failed for 11 s, passed 15 KB and failed again: 89 to 107 acknowledged inserts were missing, with default settings | The silence counted as an idle client, while the requests that reused the ids were still in its socket | Silence counts only while `LinkProbe`'s frames are acknowledged, no request is incomplete, and the client's retransmission backoff is over. Three runs lost none. The probes alone left 95 and 99 missing, because that fault passes pure acknowledgements |
| After one retransmission at any earlier time, a request of 32 s took 65 s (an independent model tester, write order) | The first probe took that retransmission for a current one, and the wait for the response for a backoff | The backoff counts from `tcpi_last_data_sent`, which no retransmission follows. If another slow response was sent since, one response can still be held for as long as that one took |
| The failing link still lost about 100 inserts in 4 of 23 further runs, at least twice without a retransmission by the node | From the code: input that ended within a frame's header counted as complete | It counts as incomplete (`FrameSplitterTest`) |

## A rule that needs no timeout

The first fix ran a queued write only if a timeout had been observed, and if its id's reuse interval came near it. A saturated client shows its first timeout late and too long, so such writes were still dropped,
as was every write in `PlanMemoryQueue` at a close. Now **the two writes that follow a success on a stream id are never dropped from a queue.** An error acknowledges nothing, so after one the id's writes
can be shed again, and each success obliges the node to at most two writes.

With a timeout of 3 s and 6,000 batches in flight, a log of every batch showed 28,970 issued, 27,069 received, 22,035 shed and 5,034 applied. Of 818 acknowledged ones, 194 were missing at the client's exit,
and none 20 s later. A second run lost none of 1,232. The build before also lost none of 464 in its one run, so only the unit tests show the difference.

A slow link was not reproduced again: five loads at 8 Mbit/s through the kernel's token bucket or a proxy with ordinary socket buffers gave no wrong result in 7,309, before this change. A relay that buffers for seconds hides
its queue from the node, and is the case below.

**Failed attempt.** After a silence of the client, holding the response to each request whose id might have had an unread one, so that the shift could not pass on. With a callback of 12 s and 400 reads in flight, six clients had
0 to 231 wrong results with it, and 0 to 300 without. Nearly all come from responses that were written before the stall. Closing the connection had not prevented them either (0 to 282).

## What no server can prevent

A second model has checked this argument.

The driver picks the request for a response by the stream id alone (`Connection.process_msg`). Let the node write its final response R to request A, at any age, and take two clients whose bytes have been equal until then:

1. The driver reads R at once.
2. Its event thread is blocked until A's timeout, or a relay delays R as long. The timer runs before the next read and frees the id, the application's next request B takes it, and the driver then reads R.

The node must write R in 1, and nothing that it sends later overtakes R. In 2, the driver's state equals that of 1 with B in place of A. If both execute one prepared statement, the decoder and the metadata are equal too, so every
R that completes A completes B. B's bytes may still be in the client's queue, so its application can exit with an acknowledgement of a write that no node has received. A write that does arrive can still be invalid, or meet a
limit of the coordinator. A further round trip only makes another response the final one.

A retry on the same node looks like a way out, because the timer then frees the first attempt's id and not the current one (`_retry_task` does not update `_req_id`). But by then that id belongs to another request, which it exposes at any age.
That follows from the source, and is a candidate for the wrong results after a pause; one pause of 11 s under 400 reads in flight gave none.

A link that passes acknowledgements but no data, and fails between two requests or within a TLS record, also looks like an idle client with a long timeout. Only closing both connections would be safe there.

History 2 needs the free ids to be used up between the timer and the read. The driver starts with 300 and takes them in turn, so a client with at most 100 requests in flight on a connection needs repeated stalls for that.

**Tests.** `ReusedStreamIdTest`, which also has the open case; `LateResponseGuardTest`, `RequestPacerTest` and `PlanMemoryQueueTest`.

**Cost.** Only for this driver before 3.26: a busy connection gets no response between 8 and 12 s after its request, nor until that id's turn has passed. Its queued writes mostly run even after it has closed, and at a low priority they start after 50 s instead of failing. It is closed if the client's kernel acknowledges nothing for 9 s, or for as little as 1 s while responses are slow.
Single writes of the Python and Node drivers wait for 6 s, not 8. `COPY FROM` of 400,000 rows with six processes took 17 s, against 19 s before (one run each).

## Conditions of the open cases

- **A request gets another's response: a read returns other rows, and a write is acknowledged early, and lost if it is never sent or then fails.** The Python driver before 3.26, with hundreds of requests in flight, if one times out while its response is unread: after a blocking callback, on a saturated client, behind a relay that buffers for seconds, or rarely after a node's pause or on a link that loses only large packets and cuts its input between two requests. [No server can exclude it](#what-no-server-can-prevent).
