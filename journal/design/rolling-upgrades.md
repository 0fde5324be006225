# Rolling upgrades

Every upgrade up to 0.4.0 stopped the cluster. Messages are positional, metadata JSON is strict, and apply is replicated, so one new field or rule breaks an older node.

## Options

These were decided by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What selects an encoding | One version in the metadata | One for each connection: entries and snapshots are relayed and stored, so their reader is unknown |
| When a directory is marked | Before it stores metadata with a target version | At the first start, which prevents a rollback; after the activation, when a node that is down would miss it |
| Who knows a node's release | The status exchange | The metadata: a command at each start, and a dead node's record would let a finalization begin |
| A rollback just as finalizing starts | That node serves, and blocks the activation | Refusing its connections: a race would cost a replica |
| After 0.3.0 | The nodes finalize by themselves | A command: there is no rollback to protect, and a forgotten step leaves features off |

A founder that replays its log without a metadata file would have started from its build's latest version, and so finalized alone. Metadata entries therefore state their feature version.

## Two real builds

`scripts/test-upgrade` first ran from a2e73129 (version 5) to its successor 40a1a592 (version 6, with [counters](counters.md)). Six nodes of `512m` and the client shared three cores of a busy machine, so the
load was only 300 writes/s, for 420 s, with the driver's 2 s timeout. It upgraded two racks, rolled one node back, changed the schema, killed a node, ran a repair on mixed builds, upgraded the rest and finalized.

| | Result |
| --- | --- |
| Wrong answers in 55,104 reads and the final scan; drift | None |
| Refused requests | None |
| Failed requests | 4 of 126,000 writes, with a closed connection, in the minute of the kill |
| Write p99 by minute | 32 to 232 ms during the restarts; 5 to 8 ms afterwards |
| Finalizing early, a counter table before it, the old build after it | Each refused, with its cause |

The p99 misses the goal of 50 ms. Each starting JVM took its CPU time from the serving nodes, so the run says little about latency.

### From this release to a later one

The encodings of version 5 changed before their release, so a2e73129 no longer runs beside this code. What users will do is upgrade *from* version 6. So e20acb4c adds a trial version 7, and 87d542d8 removes it again.
It has a table option `read_only` that apply enforces, and formats of range and metadata entries that version 6 cannot decode. Cherry-pick it to repeat the test on a later commit.

```sh
RATE=500 LOAD_SECONDS=330 scripts/test-upgrade OLD/bin/rangeview NEW/bin/rangeview /tmp/upgrade \
  'CREATE TABLE rangeview_bench.frozen_rows (id int PRIMARY KEY) WITH read_only = true'
```

Both runs from 87d542d8 to e20acb4c passed. Six nodes and the client shared four busy cores, in the first run also with a build.

| | First run | Second run |
| --- | --- | --- |
| Checked reads, none of them wrong; the final scans were exact | 60,507 | 54,660 |
| Failed requests in the first minute | 451 | 557 |
| In the later full minutes | 6 | 2 |
| Write p99 of those minutes, ms | 165 to 301 | 170 to 272 |

The cold nodes were overloaded before the first one stopped. In the second run those failures began 45 s before that stop, and ended 5 s after it.
A cold cluster of 406f219d, before the [dispatch window](dispatch-window.md), failed 1,029 requests under that load too, and one of 87d542d8 none, in one run each beside another cluster.

### The installation steps

The installation and eight procedures of the runbook ran from the release archive, with TLS, an unprivileged user and 400 writes/s. Each machine was a mount namespace. **No systemd ran:** the unit passed `systemd-analyze verify`, and a script ran its command.
No answer was wrong, and no request failed in the two minutes of a restart, a view's change, an addition and a removal. A repair, a killed node, an empty disk and a restart of all nodes then ended healthy.

A ninth, `move-node`, failed. Run as root, it left an `identity` file that the node could not read. The runbook now runs it as the node's user. The command should keep the file's owner instead.

## Recordings

A golden trace of the simulation would fail at every change of timing, and a hash of the encoders' code at every refactoring. So `scripts/record-version` samples messages, and the tests decode them.
Five deliberate changes were made together, and each of five checks failed: two swapped fields of one type, a byte added to a message without a record, a new enum constant, another member number, and another rule for counters.

Not covered: `Hello`, the status channel, the framing within a Raft batch, a new field that is encoded only when it is set, and the meaning of a message whose bytes stay the same.
