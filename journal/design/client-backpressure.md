# Backpressure and priorities for clients

All runs: three nodes and the clients on three CPUs of a machine with other work, and a table with two views.

## Problem

cqlsh's `COPY FROM` of 200,000 rows failed, mostly after 90 s without progress. Each of its processes keeps up to 512 unlogged batches of 20 rows in flight
to each node, five times what a coordinator accepts with two processes.

**The stall is a deadlock in cqlsh.** It retries a failed batch in the error callback, on the driver's only I/O thread. While all connections are full, its
load balancing policy sleeps there, twelve times for up to 0.02 to 41 s. No response is read meanwhile, so the connections stay full. Logging the sleeping
thread showed sleeps of up to 37 s on `event_loop`, below `err_callback`. So any error can stop the load, and the server must send none.

## Where a request waits

| Option | Verdict |
| --- | --- |
| In the socket, as in Cassandra | Only once the connection's share of the queue's memory is full. A write that arrives over 2 s after its timestamp counts as old, which costs a check and can refuse it |
| In the coordinator's queue | It would delay all clients |
| In a queue of the connection, after its arrival time is recorded | Chosen: `RequestPacer` |

Single writes of the Java driver do not wait. With its timeout of 2 s, a standing queue would turn refusals into [unknown outcomes](admission-control.md).

## The window

cqlsh 6.1.0 with the Python driver 3.25, `NUMPROCESSES=2`, nodes of `2g`. The first run of each row is on a cold cluster.

| Variant | Runs |
| --- | --- |
| No window | 2 of 2 stalled and were ended after 45 s, with over 1,400 errors each. 9,317 rows were stored |
| From 128 statements, halved above 125 ms, up to a quarter of the coordinator's limit | 2 of 2 had errors and stalled |
| From 32, halved above 250 ms, up to a sixteenth | 20, 15 and 12 s, with no error and all rows |

The first window failed in two ways. Six windows of 128 were too many for cold nodes, whose ranges refused writes. On warm nodes, batches were challenged as possible
resends. A range remembers 2,048 resend hashes, so it cannot clear a write once that many later ones of its host have overtaken it. Our reading is that windows which
grow and shrink by factors stay unequal, so one connection's queue fell seconds behind. With a low limit, most windows stay at the same share. The three constants changed together.

## Low priority

| Option | Verdict |
| --- | --- |
| A priority in each message, and in the replicas' queues | Not built. Writes of all roles share a range's log, and apply cannot reorder it |
| A fixed rate for the role | Needs tuning for each machine and statement |
| Feedback from the other clients' p99 | Needs a baseline, which changes with their own load |
| A share of the time: a small round, then a pause in proportion to its duration | Chosen: `DutyCycle`. It needs no cost model, and slows down with the cluster |

One Java client sends 500 requests a second, a quarter of them view pages, over TLS to nodes of `1g` whose data is in RAM. Another keeps 512 inserts in flight, or
runs four scans with pages of 1,000 rows. Phases of 7 s alternate. A build on the same CPUs disturbed the first of three rounds (write p99 37, 27 and 24 ms); these are the other two.

| Other client | Write p99, ms | Read p99, ms | Its rows/s |
| --- | --- | --- | --- |
| None | 12.9, 17.3 | 10.7, 11.9 | |
| Load, low priority | 17.1, 16.4 | 11.8, 15.0 | 980, 1,020 |
| Scans, low priority | 17.6, 15.2 | 15.0, 13.5 | 72,000, 78,000 |
| Load, normal (one run) | 149 | 99 | 13,400 |
| Scans, normal (one run) | 41 | 33 | 322,000 |

No request failed, including `SERIAL` reads. The baselines differ by more than the effect, so the goal of a quarter is likely but not proven. An earlier run without the optimizing
compiler, at twice the rate and with pages of 5,000 rows, showed less: write p99 was 26 to 60 ms alone, 37 to 60 beside a low priority, and 203 beside a normal load.

## Not solved

- Queues of unequal age can still cause those challenges, the sooner the fewer ranges the cluster has. Default retry policies answer them; cqlsh does not.
- A node sees only its own clients. A load of low priority through a node without other clients is slowed only by its window and by view lag.
- `SERIAL` reads succeed in `SaturatedNodeTest` beside a load within its window, and beside other writes only with the later [dispatch window](dispatch-window.md).
