# The change stream

## Problem

Nothing could notify a customer or feed Kafka. The change log has no values, and the Raft log has commands, which replay only on the exact state.

## Decisions

Only the chosen options were built.

| Question | Choice | Alternative |
| --- | --- | --- |
| Storage | The change log's column family, with one token of the range as the prefix of each log. Packs, range stores and file copies needed no change | Under the range's own prefix, each append to one log would merge into the next log's pack. Separate files would need their own atomicity with the rows |
| Logs | One for each table, and one for the archive | In a shared log, a quiet table's reader scans the busy ones, and all have one retention. Now a table with both uses is stored twice |
| Gaps | Each record names its predecessor, and each replica trims by itself | Replicated trimming cannot follow one node's disk. Comparing a cursor with the first retained index would expire idle cursors |
| Unchanged large values | Not stored. The reader takes one from the current row, or finds the image that removed it through a log of hashes | Storing them adds a read and 6.4 KB to each `nilo` update, whose image has about 400 B. Omitting them loses data in a consumer that replaces its row by the new one. A `TRUNCATE` removes values without an image, which is the one exception |
| Old `cdc = true` | A hidden option holds the stream's id, and only that enables recording | Acting on the stored option would change the memory charges, and so the outcomes, of old entries |
| Truncation | One image in each range. The consumer holds a range there until all have arrived | One event for each range makes a consumer that clears its copy erase later rows |
| Kafka offsets | One for the whole table | The worker commits source partitions independently, so a restart could repeat a truncation without the changes after it |
| Waiting | The consumer polls each range every 50 ms | A long poll would outlast the attempt timeout and distort the read limiter's latency |

## Mistakes

- **A full disk deleted the whole stream.** The limit was half of the free space, with no minimum. 11 of 150 simulation seeds failed; the seven whose reports were read each had a replica without its early changes, in a scenario with full disks. Each shard now keeps 16 MiB.
- **The earliest cursor never expired,** so a range that a stopped consumer had not begun lost changes silently. An independent model tester found that. A cursor at the oldest change would expire within one trimming interval.
  It now carries the index of its creation, and requires all later changes.
- **A dropped column removed rows without a change,** if it held their only value. The sweep now records a `delete`.
- **Trimmed images kept their disk space on an idle store,** because only flushes started compactions of their family. Found by reading. A deletion of images now starts one, at most once a minute.
- **A signal waited for a whole page.** Behind a slow pipe the command gave up after 10 s, and repeated the page. It now writes 32 changes at a time.

## Measurements

Three `1g` nodes with 32 ranges, the load and the consumer shared three cores of a busy machine. `rangeview bench --rows 30000 --constant-rows`, continued with `--resume` after each `ALTER TABLE`.

| `projected` at 4,000 writes/s, alternately, 40 s each, no consumer | Server CPU, µs for each write |
| --- | --- |
| `cdc = false` | 449, 465, 447 |
| `cdc = true` | 481, 473, 471 |

That is about 21 µs. A saturated cluster took only 122 µs for each write with the stream, so the share may be higher there; no pair was run at saturation.

From the leader's time to the output of `changes --follow --columns status`, at 1,500 writes/s: p50 29, p99 54, p99.9 64 ms (52,338 changes, one run). Following an idle table cost the nodes 7% of a core.
A consumer has at most 32 polls in flight, so with thousands of ranges the latency will be higher. That was not measured.

| `changes --from-start`, piped to `wc`, including about 1 s of start | Changes/s |
| --- | --- |
| `small`, 1,096,650 changes of 969 B of JSON, first version | 100,000; 102,000 |
| The same, formatting a shared value once, and text without a string | 122,000; 137,000 |
| The same, with 4 full pages in flight instead of 32 | 136,000: no gain, but less memory |
| The same to `/dev/null` | 163,000; 162,000; 149,000 |
| The same with `--columns status` | 224,000 |
| `projected` with the manifest, 26 KB of JSON a change, first version | 8,300 |

All three cores were busy: a whole small change took about 5 µs on the nodes, and 11 µs in the command, start and compilation included.

### At saturation, and a longer stream

Three `2g` nodes with 16 ranges on two cores of a busy machine. The load shared those cores, and ran in a closed loop for 20 s after each `ALTER TABLE`.

| Server CPU, µs for each write, alternately | `cdc = false` | `cdc = true` | Of the means |
| --- | --- | --- | --- |
| `projected` | 118, 146, 128 | 173 (the first run), 156, 129, 138 | +14%, or +8% without the first |
| `small`, uniform keys, no reads | 120, 155, 116 | 163, 146, 145 | **+16%** |

The noise exceeds the distance to the target of 15%. In a profile of writes with `cdc = false`, none of 3,381 samples was in apply's code for streams or the archive.
Outside apply, 17 were in code for image logs, while another table had a stream.

The consumer and `wc` had two cores of their own:

| `changes --from-start`, alternately | Before | Integers and timestamps without the JSON generator and `DateTimeFormatter` |
| --- | --- | --- |
| 610,000 changes of `small`: user CPU, s | 7.2, 8.8, 9.1 | 6.0, 8.0, 5.9 |
| The same, changes/s | 109,000; 88,000; 84,000 | 102,000; 107,000; 116,000 |
| 2,400,000 changes of such rows, 1,000 with equal values in each write: user CPU, s | 16.9, 17.6, 15.0 | 15.9, 16.8, 13.3 |
| The same, changes/s | 162,000; 160,000; 137,000 | 154,000; 141,000; 144,000 |

So that change saves CPU time, but does not raise the rate of a long stream, and the target of 200,000 is still missed. On the short stream, compilation took 43% of the command's CPU time.
The guess that a long stream would therefore reach the target was wrong. With only the C1 compiler, the short stream took 5.9 and 8.8 s instead of 4.4 to 5.2.

### With cores of their own

`scripts/benchmark-changes` on 32 AMD EPYC cores: three `2g` nodes with 16 ranges on six cores, and the consumer with `wc` on two more. Four clusters ran at once and shared the disk, which was a mistake for everything that waits for it.

| `projected`, 100,000 rows, closed loop, 15 s each, in adjacent pairs | Server CPU, µs for each write |
| --- | --- |
| `cdc = false` | 159, 180, 144, 146 |
| `cdc = true` | 161, 194, 161, 158: +7% of the means, and +12% in the worst pair |

In a profile of the command, compilation took 40%, formatting 28% and the driver's decoding 12%. Formatting now takes field names by index, and writes literals and timestamps without temporary objects.

| `changes --from-start` of `small`, start included | Before | After |
| --- | --- | --- |
| 1.24 and 1.28 million changes, two clusters side by side: changes/s | 217,000; 196,000; 169,000 | 214,000; 252,000; 221,000 |
| The same: CPU time, s | 9.8, 11.2, 12.7 | 10.3, 8.9, 10.0 |
| 879,000 changes, alternately, on three busy cores with the nodes: seconds | 6.2, 6.1, 6.1 | 5.5, 5.2, 5.2 |

So the change gains about 13%, and the rest of the earlier miss came from the busy machine. Less inlining, a larger young generation and no on-stack replacement gained nothing.

**Delivery in that run missed the target.** At 1,500 writes/s on three cores, p99 was 1,058, 374 and 161 ms. The time counts from the leader's clock, so it includes the commit, and write p99 itself was 610 ms in the last of these runs.
The other three clusters saturated the disk at the time, which is the likely cause.
