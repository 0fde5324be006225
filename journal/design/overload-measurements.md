# Measurements of overload

These runs checked [admission control](admission-control.md) and [admission at the range](local-admission.md).

## One client against the others

Measured on a build of release 0.2.0. Three nodes with `--memory 1500m` share four CPUs with the clients, on a machine with other work. One client sends one request at
a time to other ranges, while another causes the load. Each row is one run; the figures are the first client's p99 in ms.

| Load of the other client | Write | Point read | View read | Failed requests | Release 0.1.0 |
| --- | --- | --- | --- | --- | --- |
| None (six runs) | 4 to 10 | 1.4 to 3.8 | 0.6 to 2.1 | 0 | 8, 4, 2 |
| 100 appends a second to a set of 100,000 elements | 18 | 10 | 7 | 0 | 71, 40, 59; 90% of the writes failed |
| 64 concurrent scans | 13 | 10 | 6 | 0 | 69, 121, 63 |
| 12 connections that read no responses | 16 | 5 | 2 | 0 | 11, 6, 3; 41 reads failed |
| One `DELETE` of a million rows, done in 21 s | 19 | 12 | 8 | 0 | Not measured here |

The 64 scans got about a third of the pages that they got from 0.1.0. A `DELETE` that outlasts `request_timeout` gets
`WriteTimeout`, and finishes without its client.

`scripts/benchmark-bulk` gave the [current figures](feature-measurements.md#one-client-against-the-others), at b1a2063b. Its first client uses all ranges, the loaded one included, so the two tables
are not comparable. The appends now raise its write p99 to 350 to 1,080 ms. One run of release 0.3.0, with 50,000 rows, had 509 ms and 4 failures in 690 requests, and 56% of its appends failed.
Probably the slow requests are those that share the set's range; that was not verified.

## Three times the peak

Measured before release 0.3.0. Six nodes share three CPUs, without the optimizing compiler, on a machine with other work. Each profile ran once. The client's one CPU was
saturated, so it sent less than it was asked to, and its latencies during the overload are those of its own queue.

```sh
taskset -c 0-2 bin/rangeview cluster start --directory D --nodes 6 --jvm-option=-XX:TieredStopAtLevel=1
taskset -c 3 bin/rangeview bench --sessions 1 --profile full --rows 20000 --lag-samples 300 \
  --rate max,300%,50% --in-flight 1024,8192,8192 --seconds 15,60,15
```

| | `projected` | `full` |
| --- | --- | --- |
| Peak writes/s, with no refusal | 10,000 | 7,357 |
| Writes/s that were sent, and acknowledged, during the overload | 16,000; 9,735 | 14,000; 5,240 |
| Writes of unknown outcome | 8 | 271 |
| Refused reads; reads that timed out | 0; 1 | 0; 3 |
| Highest view lag | 3.2 s | 4.3 s |
| Errors afterwards, at half of the peak | 0 | 0 |
| Write p99 in the first 5 s of that, and from 10 to 25 s | 158 ms; 105 ms | 120 ms; 82 ms |
| Violations | 0 | 0 |

With 30,000 requests in flight for ten minutes, one run of `projected` fell from a peak of 7,281 to 2,262 acknowledged writes/s. 56,238 writes had an unknown outcome,
and 80,310 reads failed. No read was refused or wrong. The saturated client measured view lags of up to 34 s, which include its own queue.
Afterwards no request failed, and the peak was 5,588 writes/s, with the client's CPU still saturated.

One run of `projected` repeated this on release 0.4.0 (5a3a073d), with `--warm-up-seconds 10`. Three nodes with their files in memory shared two CPUs with the client and other work.
The peak was 5,762 writes/s. During the overload the client sent 8,350 writes/s, and 3,864 were acknowledged; one interval of 5 s had only 1,226. 37 writes had an unknown outcome, 12 base reads timed out,
and no read was refused. The highest view lag was 3.7 s, and the highest latency from the schedule 37 s. Afterwards no request failed, and the final check found no violation.
