# Subscriptions to a view partition

## Problem

One depot's screen read 13,243 changes of the base table to use 61, and no read was aligned with a cursor. A subscription must leave, at each `end`, a copy that equals
one read of the partition. Neither the partition's size nor the number of waiting queries may enter the cost of a change. No option below was timed, except where it has a figure.

## What the replica keeps

| Option | Result |
| --- | --- |
| A stored log of each view's frames | Every view pays, also without subscribers. Expiries and totals have no frame to replay |
| The coordinator compares two reads | Each change costs the partition's size, and the state is tied to one coordinator |
| A log of row values in memory | A second reader for expiries, totals and large cells, beside the one that reads use |
| **A log of changed keys in memory, whose rows a query reads from one snapshot** | Chosen. Rows come through the gate and the ordinary readers, so a query answers and fails as a read does. A hot key takes one entry |

That log is a *watch*. All subscribers of a partition on one replica share it, and it has no state of any of them. So a cursor can be repeated, and a forged one harms only its own copy.
A watch is lost with its process. A position in base log indexes would survive that, but needs one index for each base range in each cursor.

## One state at each end

Shards write concurrently, and a snapshot opens on any thread. A lock around both would let subscribers delay writes. Instead:

1. A shard lists its batch's watched keys as *pending* before the write, and numbers them after it.
2. A query takes the latest number, opens its snapshot, and then lists the keys after its cursor, pending ones included.

The list then covers each key that differs, and the next cursor only writes that the snapshot has. The price is that a row which changes during a query can be sent twice.
A write that began before the watch existed is not pending in it, so each shard counts the starts and ends of its writes. Only a query that scans the whole partition returns `end` before such a write has finished.

A large partition takes many queries, and retains no snapshot between them. Each sends the changed keys first and then the next rows, so the position in the watch advances during the scan.

Copies, catch-ups and staged rows pass through the same batches. Generations, peer copies and the removal of a range do not, but each starts a build of the view range, which the gate records. That invalidates all positions.

Each bucket has a watch and a position of its own, as it has a snapshot of its own in a read. A reset of one resets all.

## Expiries

| Option | Result |
| --- | --- |
| Wait for the frames of the cleanup | An `end` shows rows that a read hides |
| Keep only the partition's next expiry, and scan then | A large partition is scanned every second |
| **Record the next change of each row that a query reads, hidden rows included** | Chosen. It covers rows, cells, elements, starts, key versions and partial rows alike. At that second the key counts as changed |

A watch keeps the earliest expiries that fit a quarter of its account, and only four once that is half full. At the first second that it has dropped:

| Option | Result |
| --- | --- |
| Reset the subscribers | The first version. Each expiry of more rows than fit sent the whole partition again, without a fault |
| Each subscriber scans for the rows that have expired since its cursor | The partition's size for each subscriber |
| **The queries advance one search, whose state is in the watch** | Chosen. A step reads 50,000 records, numbers the due keys and keeps the earliest later ones. No query ends meanwhile |

Numbering all due keys at once would displace the changes that subscribers still need, and hold the lock that writes take. So a query numbers only as many as it can send, and the fastest subscriber sets the pace.
For the same reason, a half-full account keeps only the changes that a query has needed in the last 2 to 4 s, instead of 30 s.

A scan step that meets only hidden rows has no row to carry its cursor. Repeating it within the query lost all progress at the timeout. It now also sends the next stored key, usually as a delete.

Totals are those of the replica's proven second. A `SERIAL` query reads the current second, so the next plain one went back in time, and the first version reset its subscriber: 3 times in 10 simulated seconds.
The first guess, that the gate's proven second falls, did not explain those. But a read of totals is refused if an expiry follows the proven second, so the cursor now holds that second, and the watch keeps the highest one.

## The key of a delete

| Option | Result |
| --- | --- |
| Read the old row before each write | Subscribers delay writes |
| Remember the keys that were sent | Memory of the partition's size |
| **Decode the stored key** | Chosen. It gives one canonical value among those that compare equal |

An upsert has the same canonical key, so that a client's map finds it. Only a decimal visibly changes, so such a key column also has `new_X`.
Where equal values are different base partitions, as `1.0` and `1.00` are, the stored key ends with the base partition key. `key_X` then has those exact bytes.

## Referenced values

The coordinator resolves them by their hashes, as for a read, and the base replicas also search their recently replaced values. If one is gone:

| Option | Result |
| --- | --- |
| Always repeat the query until the view has the write | A value that changes faster than the view follows is never sent |
| Always take the current base row | Under a new key, the row may stay in the copy for good, because a catch-up need not write that key |
| **Take the current row or its absence if the key is the same, and otherwise repeat** | Chosen. The watch lists that key again when the write arrives |

## Waiting

| Option | Result |
| --- | --- |
| A request that waits on the replica | It holds a permit for a second, counts as a slow call, and is repeated on other replicas |
| The replica notifies coordinators | Registrations on each replica, which a lost message or a restart makes wrong |
| **Each coordinator asks each node every 20 ms about all its waiting queries** | Chosen. It adds up to 20 ms, and a lost answer only delays a query until its 1 s ends |

The first version waited inside the statement. It then held a place in its connection's read window, in the limits on requests in flight, and in a low-priority role's pacer. Now the plan returns a deferred result,
the connection releases all of those for a reservation in one memory account, and the statement starts again after the wait. So it is also authorized again, and its result passes the read window. The price is a second plan execution.

## Measurements

An otherwise idle 32-core EPYC, at 1846032e, with six nodes on 12 cores. Every driver has a subscriber, so nearly every write has one, and the busiest partition has about a tenth of the rows.

```sh
scripts/benchmark --server-cpus 0-11 --client-cpus 12-31 --profile small --rows 1200000 --rate max,50%,50% --seconds 6,6,15 \
  --warm-up-seconds 20 --output result.json -- --constant-rows --no-final-check --subscriptions 0,0,10000
```

| | Run 1 | Run 2, whose cores waited 83 s for the host | Run 3 |
| --- | --- | --- | --- |
| Half of the peak, writes/s | 35,900 | 29,100 | 40,850 |
| From a move's acknowledgement to the `end` of both subscribers: p50, p99 in ms | 32, **233** | 25, 99 | 33, **248** |
| The p99 of each 5 s, as the progress lines give it | 156, 110, 381 | 90, 151, 91 | 113, 72, 68 |
| Write p99 in ms, without and with subscribers | 9.2, 21.4 | 8.4, 16.6 | 8.4, **114.6** |
| CPU µs a write, without and with | 222, 242 | 257, 265 | 202, 210 |

No run had an error, a violation or a second reset, in 640,000 to 780,000 queries. **The target of 100 ms is missed in two of the three runs, and writes are slower beside the subscribers.** The CPU figures understate their cost:
the phase without them came earlier, and its lag probes were reads. In the first 5 s after the scans, the write p99 was 194 to 685 ms. The cause of the tail is unknown, because these runs were not profiled.
The suspects were compilation, since the subscribers had run for only 10 s, and the collection of the watches' entries, which [a trial](subscriptions-trial.md#the-cost-of-many-subscribers) has since removed. On shared cores, the watches' hook after a view write had 4% of the samples, their reads 3%, and the poller 2%.

An earlier run, on cores that other processes shared at a load average of 30 to 50, so the latencies are no benchmark. Three nodes of 2 GiB, one client with the Java driver, on one machine.

| Load | Result |
| --- | --- |
| 5,000 subscriptions to as many partitions, beside 1,000 writes/s for 50 s | 314,029 queries without an error or a second reset, and all copies equal to the table. 20 of 50,000 writes were not acknowledged, for a cause that the client did not record. From an acknowledgement to its subscriber in the second half: p50 12 ms, p99 23 ms |
| A partition of 200,000 rows, scanned while 3,000 writes change it | One reset, 202,233 upserts, and a copy equal to a `SERIAL` read |

On three nodes of 1 GiB, whose watches hold about 58,000 expiries each, 290,000 of a partition's 300,000 rows expired within two seconds. There was no reset or error. The totals were final after 1 s,
and the Python client's copy after 8 s. It got 544,553 deletes, because the cleanup lists most keys a second time.

## Inserted defects

Of 34 defects that were inserted one at a time, 19 in subscriptions and 15 in totals, the tests that were run against each caught 32. They missed a read of totals that ignores an unproven expiry, and a reset of only one bucket. Each now has a test that fails with it.
Two seeds of the simulation's workload `subscriptions` caught missing deletes and skipped changes. They did not catch ignored expiries, whose cleanup comes within the checker's tolerance; `SubscriptionTest` does. `bench --subscriptions` reported the missing deletes.
