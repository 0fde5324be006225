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

`scripts/test-upgrade` ran once, from a2e73129 (version 5) to its successor 40a1a592 (version 6, with [counters](counters.md)). Six nodes of `512m` and the client shared three cores of a busy machine, so the
load was only 300 writes/s, for 420 s, with the driver's 2 s timeout. It upgraded two racks, rolled one node back, changed the schema, killed a node, ran a repair on mixed builds, upgraded the rest and finalized.

| | Result |
| --- | --- |
| Wrong answers in 55,104 reads and the final scan; drift | None |
| Refused requests | None |
| Failed requests | 4 of 126,000 writes, with a closed connection, in the minute of the kill |
| Write p99 by minute | 32 to 232 ms during the restarts; 5 to 8 ms afterwards |
| Finalizing early, a counter table before it, the old build after it | Each refused, with its cause |

The p99 misses the goal of 50 ms. Each starting JVM took its CPU time from the serving nodes, so the run says little about latency.

## Recordings

A golden trace of the simulation would fail at every change of timing, and a hash of the encoders' code at every refactoring. So `scripts/record-version` samples messages, and the tests decode them.
Five deliberate changes were made together, and each of five checks failed: two swapped fields of one type, a byte added to a message without a record, a new enum constant, another member number, and another rule for counters.

Not covered: `Hello`, the status channel, the framing within a Raft batch, a new field that is encoded only when it is set, and the meaning of a message whose bytes stay the same.
