# Admission by cost

All runs: three nodes of `2g` on four shared cores, a load generator on two others, 120,000 or 240,000 rows with two views, and nine updates for each page of 120 rows.
The machine had a load average of 30 to 95 from other work, and one workload's peak varied from 20,000 to 37,000 writes/s. Each figure is one run, so trust only large ratios.
Nothing here was measured on an idle machine.

## The problem

Admission counted requests, and subtracted queued reads from the limit of writes.

| Load | 0.5.0 | Now |
| --- | --- | --- |
| 30 reads/s of a partition with 398,000 scattered tombstones, beside 40% of the peak on another table: that table's writes, against no tombstones | 0.17 | 1.00; 1.01 |
| The same: answered reads of that partition | 0.9/s | 6.7/s; 9.9/s |
| Three times the peak, two retries: writes with pages, against without | 0.17 | 0.74; 0.68 |
| Only pages, in a closed loop: 12,000 in flight, against 256 | 0.32 | 0.92; 0.96 |

The last ratio flatters: with 256 in flight, 0.5.0 answered 41,000 pages/s in its run, and the new runs, with more other load, 29,000. With 12,000 in flight it was 13,000 against 26,000 and 28,000.
No run lost a write or left a wrong view, and no new run refused a read for staleness.

## The design

| Question | Options | Choice |
| --- | --- | --- |
| How to divide the time | Round robin over the workers' slots. But writes cannot wait, most run on the loop, and shared cores make a slot's capacity unknown | Reads are unlimited until writes have waited 20 ms at two ticks. Their rate then falls toward a fraction of the writes' counted cost (`CostScheduler`) |
| A read past its budget | Continue later on the same snapshot, which pins it in a queue, and needs a resumable reader in five callers | It continues on its snapshot if a scan could start now. Otherwise it starts again among the scans, which wastes 8,192 records at most. `LongReads` sends its repetitions there directly |
| The budget | 1,024 records would make each default page of 5,000 rows a scan, and so one at a time | 8,192 on a worker, and 1,024 on the loop |
| The order of waiting reads | First in, first out refuses a page of eight reads halfway | Reads that continue a snapshot go first |
| Where excess reads wait | In the replica, where each refusal costs three messages | In their connection (`ReadWindow`), before they are planned |

Queued pages collapsed because each connection's window forgot its running reads after 50 ms, so that a leaderless range blocks no other. Under load that admitted 50 more reads every 50 ms on each connection.
Already 3,000 in flight cost 0.5.0 a third of its rate, probably because results of 40 KB leave the CPU caches before they are sent.

On a healthy cluster, two clusters at 5,000 requests/s on the same cores took 361 and 362 µs a request, without and with admission. Its own methods are 0.2% of the profile, against 0.1%.

## Overload: the target of 80% is missed

Writes/s without retries, in intervals of 5 s after the first. Each row includes those above it.

| Step | Peak | Three times | Ten times |
| --- | --- | --- | --- |
| Shares, and no subtraction | 29,700 | 13,800 to 18,400 | 10,600 to 11,800 |
| A write queue of 100 ms while many are refused, and three times the cost for uncached records | 29,400 | 17,000 to 21,400 | 14,800 to 17,600 |
| Reads stay on their caching replica, and a refused one is not repeated elsewhere | 31,600 | 20,800 to 26,100 | 16,000 to 25,100 |
| Refusals without frame objects, half the minimum rate of reads, and other work's faster apply | 35,200 | 17,100 to 26,800 | 21,100 to 23,400 |

With their first seconds, the last row's phases kept **57% and 61%** of the peak. In the profiles at ten times the peak, before that row:

- The collector took 20% of the CPU time, against 3% at the peak. Its pauses exceed their goal on saturated cores, so the young generation shrinks from 350 to about 50 MB, and more is promoted.
- Decoding and refusing 310,000 requests/s took 6.5%, without their system calls. Refusing before decoding would save under 2%, and was not built.
- The onset costs about 6 s. The write limit has grown to one second of the peak, so that a stall refuses nothing. That queue makes the views lag, and `throttleLimit` then undershoots.

## Wrong guesses and failed attempts

- We expected the refusals to be the main cost at three times the peak. They were about 1%. Reads were 17%, because a busy coordinator or a refusal diverted them from the caching replica, and each then took three times as long.
- A quarter of the time for reads cannot keep 80% of the writes, because pages take a tenth at the peak. So their share falls to a sixth of the writes' cost while writes are refused.
- A wait limit of half an attempt for scans, 450 ms, failed `AvailabilityTest` on disks of 200 ms. Raising it to the earlier 1 s was not enough: the cause was that limited scans ran one at a time, which is now left to their rate. Scans keep the 1 s.
- The short queue first returned to its earlier limit every 10 s, so that a closed loop is not refused for good. One interval then fell to 9,000 writes/s. It now returns to 250 ms.

## Not done

- Shares are by kind of read, not by client or table. One client's many short reads still delay another's, and its scans delay change streams.
- The store does not report its disk reads, so only a snapshot that bypasses the cache counts as expensive.
- Narrowing retained snapshots is not charged, so [abandoned scans](../bugs/paging/abandoned-scans-stall-writes.md) can still stall writes.
