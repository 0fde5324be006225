# Measuring the redesign on separate machines

The simulation and local processes passed at each step of the redesign. Separate machines of two cores, 80% busy at half of
their peak, still found the faults below. Every figure is one run. [Scaling](../docs/scaling.md) has the method and the last figures.

## What the machines found

| Build | Event | Result | Cause and change |
| --- | --- | --- | --- |
| 002c41a | `full`, a node returns after 130 s at half of peak | Its peers stalled for 5 s: 3,208 refused writes. Healthy after 100 s | The log of every range was read in the foreground, and the node applied 530,000 entries. 734c742 paces that and takes an incremental snapshot: 48 s, but 4,924 writes were still refused. `projected` went from 34 s at 6,400 writes/s to 92 s at 10,400 on other machines, so the snapshot may be the slower way there |
| 002c41a, 3ec49f8 | Three times the peak | **Thousands of wrong answers** | A write was reported as refused, and stored by its retry after a change of leader. 960 simulated seeds had passed. 6852849 fixed it, and the `view_lag` scenario now finds it |
| 3ec49f8 | The same | Lag of 13 and 27 s, and 17,525 and 47,895 refused reads, against 2 s and at most 990 at f151add | Admission at the range saw only the queue of view rows, and not followers' apply or feeds in catch-up. Goodput was higher than f151add's, which was the clue |
| 6852849 | The same, with a source's queue counted as lag | 28,837 and 90,265 refused reads | That was not the cause |
| f3fd717 | The same, with the gate's age counted as lag, and late proofs | No refused read; lag 3.0 and 4.2 s. Goodput 21,847 and 9,213 writes/s, against 26,502 and 10,177 at f151add | |

The 60 machines ran 0cb5bdf, the dense restore 3bba908, the outage at 80% f3fd717, and the 300 nodes and the outage at 50% fe6311c.
The changes to flush pacing and to reads beyond memory came after all of them.

## What the fixes and the redesign cost

Peak writes/s on the same six machines for each profile, one after another and not alternately:

| | f151add | 3ec49f8 | 6852849 | fe6311c |
| --- | --- | --- | --- | --- |
| `projected` | 17,812 | 19,543 | 21,174 | 20,737 |
| `full` | 12,956 | 12,804 | 13,796 | |

A peak measured 20 s after a load is low: the same `projected` cluster acknowledged 26,000 writes/s under overload. One comparison
points the other way: on three busy CPUs at 500 writes/s, write p99 was 74 and 95 ms against f151add's 61 and 43. Its cause is not known.

## Wrong guesses

- **That proofs and headers were the fixed CPU cost of a node.** Proofs fell from 3,891 to 38 a second at 60 nodes, and the headers are gone.
  CPU per write at 150,000 writes/s fell only from 670 to 640 us, and socket writes did not fall. The profile is flat: event loops 56%
  (send 7, epoll 5, receive 3, waking workers 3), workers 31%, the log 6%.
- **That a slow node had caused the p99 of 200 to 800 ms in the second half of the run on 60 machines.** Eleven clients saw 45 to 53 ms, and
  one saw 214.
- **That the product failed at 1,000 nodes.** The simulator advanced its one clock by 200 ns for each event, which allows 5,000 events a second
  for each of 1,000 nodes. A writing node needs about 10,000.

## Simulation

21,384 seeds from 4,000,000 on b4837b6, large shapes included, gave no wrong answer and no lost write, but 11 failed:

- Once, a schema change resumed a feed that was waiting for its first position. The feed then had two catch-ups, and the check of its
  stages stopped the node (`mixed`, seed 4002725, `ledger`). A feed now leaves the stage that a schema change resumes at once.
- Ten times, a schema change's 64 barriers filled a small read queue, and a client's read was refused. I first took that for a wrong test,
  whose queue was too small for 64 ranges. But a barrier returns no rows, and was charged as a page.

With both fixes (9f6a68b), the same seeds had no failure. The profiler's run at 1,000 nodes was still building its view after about 15 minutes,
and ended with its machine before it gave a result.

## Open

- At 300 nodes the first 20 s of a restore and of a build refuse writes, and so did the end of a repair. At 60 they do not.
  [Maintenance bursts](maintenance-bursts.md) has the costs that were then removed, and the result at 1,000 nodes.
- A node that returns, or returns wiped, still causes refusals on saturated machines.
- One node with `--memory 1g` exited without an error line while 2 million rows were loaded, on a build of this round. Its log was lost,
  and the next load succeeded. Heap exhaustion is the guess.
