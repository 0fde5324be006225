# The fault tests of 0.4.0

These runs used builds of release 0.4.0. The clients' runs on 6ed298b2 had six cores; the others on one machine shared theirs with other tests. Misses are bold.

| Method | Build | Faults | Acknowledged writes | Checked reads | Result |
| --- | --- | --- | --- | --- | --- |
| History checker | 6ed298b2 | Two runs, with 23 of its 29 kinds of fault, and no clock step | 42,308 | 38,536 | Passed. With a node dead and during a resize, no write got an error response. 15 of 622 view reads were refused by cold nodes |
| History checker | 4fce9a46 | Five kinds, on saturated cores | 14,692 | | No loss or wrong answer. **Cold nodes refused 67% of the view reads, and 21% of the writes failed during a resize** |
| Feature client | 6ed298b2 | Three sites: one at a time is cut off, emptied, killed or paused; then all are killed | 7,515 | 1,942 | No violation |
| Feature client | c67e3c80 | A rolling upgrade with a rollback, empty and old disks, and outages of the archive's S3 store | 14,254 | 1,887 | No violation |
| Feature client | 4fce9a46 | An upgrade in whose finalization all nodes are killed; kills and a pause of the Kafka worker | 7,984 | 1,161 | No violation |
| Feature client | 7597a36f | Witnesses and five replicas: seven double faults, and three layout changes with a kill | 11,356 | 1,696 | No violation |
| Feature client | bec058c4 | Three sites: one at a time is cut off, emptied, killed or paused | 7,774 | 961 | No loss or wrong answer. **On saturated cores, the emptied node's views were incomplete for over 7 minutes** |
| Simulation | 6ed298b2 | 4,000 seeds of all scenarios and workloads | 8,361,336 | 9,264,783 | No loss or wrong answer. **Two runs [did not recover](fault-test-runs.md#4000-seeds-on-release-040) within 180 s.** Both causes are fixed |
| Chaos | [Several](chaos.md#layouts) | 64 rounds, in all three layouts | 312,525 | 193,412 | No violation |
| `bench` for an hour, with an index and a stream | 7597a36f | None | 1,079,209 | 163,673 | No violation. Memory and threads levelled off. **Open files and disk use still rose, [toward their bounds](fault-test-runs.md#an-hours-soak), and 1,014 writes failed** while other clusters saturated the cores |
| Separate machines | 0.2.0 or earlier | Power loss on two racks, and then on all nodes | 79,587 | 110,412 | No violation. **Not repeated since**; 0.4.0 has survived [that of one site](feature-measurements.md#on-separate-machines) |

The [journal](fault-test-runs.md) has their seeds, and the runs on earlier builds, with their failures. [Scaling](../../docs/scaling.md) has the checked runs of large clusters.

## Clients outside the repository

**History checker.** A model-written client that is not in the repository records every request to a local cluster, through the Java driver.
It covers conditions, transactions, pipelining, TTLs, paging, schema changes and backups, and requires a strictly serial order. It excuses only rows that
move between the view partitions of one read, and reported all 34 kinds of error that were edited into a history.

**Feature client.** A second such client uses the Python driver. It replays each partition's writes on a model, and compares index lookups, view reads
across swaps, counters, batches of 1,000 partitions, change streams, `undrop` and restored times with that. It reported all 10 edited errors.
Its upgrades go to the same code with a higher feature version, so they test the procedure, and no second encoding.

**Separate machines.** Six servers with 2 cores each, TLS and logins, under a model-written
client and checker that is not in the repository. A power loss drops unsynced writes, and the run fails if the log's sync is removed.
