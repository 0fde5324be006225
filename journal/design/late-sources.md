# A late source is not view lag

## Problem

At [297 nodes](scale-sequence.md#the-run-at-297-nodes), one or two slow machines made all coordinators refuse most writes. A [site's return](sites.md#on-separate-machines) refused 11,098 while two survivors were short of CPU time.
`LateSourceTest` reproduces both symptoms. The large runs were not repeated, so that they had no further cause is not proved.

1. A node reported the age of its oldest proof as its lag. Every view range depends on every base range, so one late base range made all loaded nodes lag.
2. A feed stays with a late source for 6 s while other nodes report lag. By the first cause, they all did.
3. A returning replica left the worse of the two others to decide a view range's lag: first because it did not count, and then because its own proofs were as old as the outage. After a restart it has no proofs and reports no lag, which fits the returns from a power loss: they refused nothing.

## Options

| Option | Result |
| --- | --- |
| **The lag is that of the median base range** | Chosen. A base range that is itself overloaded is limited by its leader's queue and its followers' lag |
| The oldest proof of the median source | Not built. A slow leader delays the read indexes of all its followers, which in a small cluster are all sources |
| Only ignore the ranges of nodes that have declared themselves slow | Not built alone. They need 2 s or more, and the refusals began after 1 s |
| **The oldest proof still counts, from 5.1 s** | Chosen, so that writes still give way before reads. A feed has moved by then |
| **Except for a range with two slow replicas** | Chosen. Its proofs stayed 5 s and more late even with most writes refused |
| **Beside a returning replica, one lagging replica refuses nothing** | Chosen |
| The same beside an unreachable one | Rejected. Its base range then needs the lagging node. Four seeds with a starved survivor refused 1,452 view reads, against 1,146 without it and 1,125 before any change |

## Simulation

200 writes/s for 20 s, 64 ranges, witnesses, and disks of 40 ms, so that all nodes count as loaded. The figures are failed writes whose base range has no slow replica and whose view range has at most one; seed 1.

| Fault | Before | Median | Also the rule for a return |
| --- | --- | --- | --- |
| 18 nodes, one with a hundredth of a core | 62 | | 0 |
| Two such nodes | 920, and 3 reads | | 0 |
| Two with disks of 2.5 s | 728 | | 0 |
| Two with links of 1.2 s | 275 | | 0 |
| 9 nodes; the preferred site returns, and a survivor has a hundredth of a core | 363 | 0 | 0 |
| The same with a disk of 1 s | 639 | 98 | 0 |

Writes to a range whose majority needs a slow node still fail, and so did one view read in each of the last two rows.

## Processes

Twelve nodes on four cores took 1,000 writes/s, with 40 ms added to each `fdatasync`. Two that shared 4 of 64 ranges were stopped for 300 of every 325 ms, for 25 s.

| One run each | `Overloaded` | Other failed writes | Failed reads |
| --- | --- | --- | --- |
| Before | 13,988 | 223 | 1 |
| After | 177 | 403 | 0 |

A site's return was not reproduced on processes. On three saturated nodes with one core each, it refused no write before the change and 17 after it, in one run each.

Four earlier set-ups did not show the bug, and failed 74 to 2,362 requests with either build. Without the added sync time, the other nodes probably did not count as loaded. With syncs of 2.5 s, or only 6 ms of running time, only timeouts occurred.

## Cost

When all nodes are overloaded, refusals start later, so views lag more. Six small nodes on three busy cores were offered twice their peak for 40 s, once each. No view read was refused.

| | Peak, and acknowledged writes/s | View lag p50, p99 and maximum, s |
| --- | --- | --- |
| Before | 5,436; 5,036 | 0.7, 2.9, 3.7 |
| After | 4,865; 4,213 | 1.1, 4.0, 5.2 |

So overload can now refuse reads of a view whose `max_staleness` is below about 6 s.

## An election that never ended

With a site down and one survivor's syncs at 1 s, that node handed over its ranges, and they never got a leader: its vote always arrived after the candidate's timeout. A follower and a candidate already waited for their *own* syncs, so uniformly slow disks worked.
A campaign that ends without a rejection now doubles the next one's timeout, up to four times. The ranges then had leaders after 4 s, and 42 instead of 431 view reads failed. Much slower syncs [still elect nobody](../bugs/membership/slow-voter-prevents-election.md); no write could meet its timeout there.
