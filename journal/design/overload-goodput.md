# Writes at three and ten times the peak

[Admission by cost](admission-by-cost.md) kept 57 and 61% of the peak's writes, against a target of 80%. **The last two runs kept 74 and 90% at three times the peak, and 71 and 76% at ten times, so the target is still missed.**

Three nodes of `2g` shared four cores, with 120,000 rows, two views, and nine updates for each page. A closed loop of 2,048 requests gave the peak before and after 20 s at each rate.
The figures are shares of the **higher** peak, because the compiler is still working during the first. The machine's other cores were saturated, and a run's two peaks differed by up to a third, so the profiles at ten times the peak say more than the shares.
No run lost a write or left a wrong view, and no sampled refusal was for staleness.

| Step; each includes those above it | Three times | Ten times | Collector, % of CPU time | What the profile showed |
| --- | --- | --- | --- | --- |
| The resident store | 55% | 62% | 20 | Stack traces of refused reads 3%, decoding of refused writes 1.6% |
| Refusals before decoding, no bursts of waiting reads, and [smaller frames](requests-feeds-pages.md) | 88%; 75% | 68%; 83% | 8; 12 | Pages that read files: up to 16% |
| Every replica uses its resident rows; excess writes wait in the coordinator | 79% | 70% | 9 | Socket writes 4.2%. Over 1,600 writes timed out at the start |
| Delayed flushes, no stack traces, and earlier refusal of held writes | 59% | 66% | 13 | Socket writes 2.0%. Feeds that catch up 2.2% |
| A write queue of 50 ms instead of 100 | 101%; 71% | 86%; 78% | 4; 5 | No catch-up |
| The same, or twice the lowest latency up to 100 ms | 90%; 74% | 76%; 71% | 7; not examined | |

An otherwise idle machine ran the second step nine times for 16 s at each rate, with medians of 75 and 71%. Release 0.5.0 kept 3 to 38% and under 2% there. The later steps have not run on it.

## The causes

- **Waiting reads started in bursts.** A connection saw no backlog until a later task had queued its reads, so it started all, and the replica refused them. Each refusal built three `CompletionException`s with stack traces.
- **Resident rows were ignored.** Dirty rows shrink the view cache in overload, so replicas began to divide the partitions among themselves. A replica that then got another's page read the files, as a scrub does. It now only adds nothing to its cache.
- **The queue's length decides the lag.** Leaders apply first. Behind 100 ms of writes, followers and views fell back until frames filled their queues, and the collector copied all of that.
- **The start admits a second of writes,** because it looks like a stall. They used to wait in the replicas, time out, and be repeated. Admitting fewer would refuse a bulk client's burst, so they now wait in the coordinator.

## Failed attempts

- Holding those writes did not shorten the start's dip of 3 to 4 s. A fifth of the CPU time then goes to the compiler, probably because the first refusals invalidate compiled code, and an eighth to the collector.
  At first it also caused unknown outcomes, because a write could leave just before its deadline.
- `-XX:G1NewSizePercent=30` lowered the collector's share from 8 or 12% to 5%. In six runs on the idle machine the medians were 75 and 75%, within the spread of the default, so it was not adopted.

## What stands in the way

At ten times the peak, reading and refusing 400,000 requests/s takes about a tenth of the CPU time. Pages keep two thirds of their peak rate or more, and take 8%. Halving their share might gain four points, and was not tried.
A closed loop that has once been refused, as on a cold node, can stay in the short queue for 10 s. The shorter queue extends that to loops with a latency from 50 ms on.

## A tenth for reads

Pages had kept 120 to 140% of their peak rate in overload, partly through [shared scans](shared-reads.md). Those are now charged, and reads get a tenth of the writes' cost instead of a sixth.
An otherwise idle machine ran three such clusters side by side, beside two of the expiry test, with 30 s at each rate. The build had temporary histograms. Figures are writes/s, and pages/s in parentheses.

| Cluster | Peak before | Three times | Ten times | Peak after | Shares of the higher peak |
| --- | --- | --- | --- | --- | --- |
| 1 | 28,653 | 27,046 (3,758) | 32,357 (4,138) | 34,451 (3,825) | 79; 94% |
| 2 | 26,699 | 23,816 (2,975) | 30,081 (3,743) | 33,052 (3,669) | 72; 91% |
| 3 | 30,388 | 27,742 (3,597) | 31,995 (4,091) | 38,567 (4,288) | 72; 83% |
| Exclusive cores of a busy machine | 45,980 | 41,616 (3,958) | 46,667 (5,376) | 45,957 (5,114) | 91; 101% |

No read was unavailable, no request timed out, and all final checks passed. **Ten times the peak meets the target. Three times misses it in three of four runs.** That phase comes first, so it has the start's dip, and in those three the nodes were still getting faster:
it kept 89 to 94% of the peak before it, from which the offered rates were derived. Pages still keep about their peak rate. The tenth's own gain was not isolated from other changes between the builds.
