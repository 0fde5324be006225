# A trial of the standby and of bulk restores

A model that had written neither tested both on real processes, from [the manual](../../docs/standby.md). It found one loss, by reading the code, and none in the recorded histories.

## Method

Fourteen clients of the Python driver, without retries, sent about 100 to 300 requests a second: inserts, logged and conditional batches, counters, large cells, TTLs, deletes of 1,500 rows,
and a cycle of column changes, `TRUNCATE`, `undrop` and role statements. The checker recorded the start, end and outcome of each write. Each increment had a bit of its own, so a double count shows.

For a time T, each cell must have the last value that was acknowledged by T, or that of a write that was in flight or started within 250 ms, or that of one with an unknown outcome. Batches and deletes must be whole,
the accounts' sum constant, and the schema and roles those of T. Four views, among them an aggregate one, and an index must equal their tables. With T wrong by +0.5 s and by -1 s, the checker reported 84 and 131 violations.

Clusters had three nodes, except two of six with witnesses, and 2 to 64 ranges on one or two shards. Faults were `SIGKILL` of one or all nodes, `SIGSTOP`, an empty disk, and a cut by `nftables`.

## Promises and results

| Promise | Test | Result |
| --- | --- | --- |
| A failover gives the state of the printed time, and loses at most 30 s | Two minutes of faults on both clusters, on a directory and on S3; once with the primary still running | Held. It lost 5.5 s and 1.5 s, and took 3 s |
| A switchover loses nothing, and pauses writes for under a minute | Three, two of them with a fault during each command | Held. `fence` took 10 to 14 s, and `promote` 2 to 6 s |
| Reads include all writes up to `applied_time`, and are refused beyond `--max-lag`, at `SERIAL` and during a reload | 2,194 answered reads beside faults; a restart; an outage of 62 s | Held. The largest sampled lag beside faults was 23 s |
| A standby and a fenced cluster refuse changes, also after a restart | Writes, schema and role statements, `undrop`, `restore` | Held |
| It follows schema changes, and derives exact views | Also user types, static columns, a swap, a rebuild on either side, a restore on the primary, TTLs that are renewed after the standby's expiry, and a subscription | Held |
| `--keep` keeps what it needs | Two pruning backups while it was down | Held, and the next one pruned |
| A damaged, foreign or missing segment is named | Each in turn | Held, and it continued with the file |
| It crosses a gap | With an empty disk and a pause around the reload | Held |
| Wrong orders are refused, and a replaced primary is locked out | No fence, a lifted fence, a lift after the promotion, the wrong cluster, repetitions | Held. The former primary's role returned as a new standby |
| A restore has the state of its time on all replicas | 13 restores of 110,000 rows, and 2 first loads of a standby. Each was followed by a dry-run repair, an empty disk, the loss of another node and a second check | Held |

Five of those restores had their fault during the load: an empty disk, a restart of all nodes, a cut, an empty disk while a second node was down, and two dead nodes of six. A cancellation during the load left nothing.
Two restores and one first load read a backup of 0.5.0. One of them went into a cluster that was not finalized, which was then rolled back and checked again.

## Findings

| Finding | State |
| --- | --- |
| **Loss:** [a switchover after the primary has returned to copies of its disks](../bugs/backup/standby-follows-discarded-schema.md) | Fixed, apart from one narrower case. The refusal was also seen on real processes |
| A standby past its first series did not continue from an emptied location, whose backups are numbered from 1 again | Fixed |
| `changes` on a standby advised an `ALTER TABLE` | Fixed, and checked only on real processes |
| The manual's example names the bucket `dr`, which is too short, and is refused | The error does not say why |
| The manual omitted that a gap or a damaged file ends a failover earlier | Added |

## Changed tests

| Change | Review |
| --- | --- |
| A digest mismatch reloads instead of stopping | As strict: it keeps both assertions, and adds equal rows |
| The simulated clients accept a fence's errors | As strict: only in a mode that did not exist, and after the model has recorded the failure |
| Runs with a standby skipped the transactions' history | Weaker: one seed in eight had no serializability check. They now remove the fence and run it. Ten seeds passed |

## Wrong guesses, and what was not tested

- The admin API numbers phases from 0, and the command line from 1. So the faults that were first aimed at the load came after it. The five restores above repeated them.
- The checker reported a partial delete where T lay within the partition's inserts, and different roles while a client was changing them. Both were its own errors.
- A stream's cursor from the former primary looked dangerous, because the ids are the same. The code compares a hash of the cluster.
- Not tested: the peak rate, data beyond memory, an outage of S3, two standbys, wrong clocks, logins and power losses. The loads took only seconds.
