# Counters

A range applies its writes in one order, and the session table stops a coordinator's retries. So a counter is an ordinary cell that apply adds to, and needs none of Cassandra's shards.

## Write order

The [rules for late and repeated writes](write-order.md) take two equal writes of a client for attempts of one. For counters, equal writes are the workload. Increments commute, so they have no timestamp.

The Python driver resends any statement after a broken connection, and only its timestamp identifies the resend. Several processes also produce equal timestamps by chance.

| Option | Result |
| --- | --- |
| Never test for a resend, as in Cassandra | A node's death counts its requests in flight twice |
| Always test, as for other writes | Ordinary increments time out by coincidence |
| Apply a suspected resend, unless it was delayed or a peer has just failed | The first version. 20 increments whose connections a proxy broke were stored as 40 |
| Chosen: [challenge](late-attempts.md) a suspected resend | A resend has used the driver's only retry, and times out; another process's increment answers. A statement on several partitions costs one more entry, its claim |

The first version's double count was listed as a limit of any server. That was wrong: an independent model tester pointed out that the challenge separates the two histories.

With the first version, four Python processes with 32 requests in flight each incremented one counter on three nodes. Without a fault, 26,500 were acknowledged and stored, and none failed. With one node killed, 45,392 were acknowledged,
108 timed out, and 45,432 were stored. So about 40 were resends and 68 coincidences.

## Import

Importing by increments would count a retried or resumed row twice. An `INSERT` with type hints sets the counts instead. Cassandra refuses every `INSERT` there, so no application changes its meaning.

## Results

`scripts/compare-cql` found no difference from Cassandra 5.0.9 in 24 random scenarios, or in `counters.cql`. One guess was wrong: with `IN` on a clustering column, Cassandra increments a static counter once for each row.

Three nodes and the client shared three busy cores, with 256 requests in flight. Runs of 5 s alternated.

| Server CPU time for each write | Increment | Assignment of a `bigint` |
| --- | --- | --- |
| 10,000 rows | 96; 69; 94 µs | 83; 87; 88 µs |
| One row | 37 µs | 62 µs |

In the simulation each increment adds another power of four, so a sum shows a lost or repeated one. 68 seeds of `--workload counters`, over all scenarios, checked 177,964 increments and 95,251 reads without a failure.
