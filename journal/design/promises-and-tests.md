# Which tests check each promise

"Simulation" is `ClusterSimulationTest` and `scripts/simulate`, "chaos" is `rangeview chaos`, and an `*IT` test runs real processes. [Guarantees](../../docs/guarantees.md) has the current wording.

| | Promise | Tests |
| --- | --- | --- |
| P1 | An acknowledged write is synced on a majority of its range's replicas, and is never lost, short of [a lost majority or an override](../../docs/guarantees.md#lost-writes-and-wrong-answers) | Simulation, chaos, power losses; `SimulatedRaftLogTest`, `OldDiskTest`, `VoterExclusionTest`, `SoleVoterTest`, `NodeLossIT` |
| P2 | A view read reflects every write that was acknowledged 10 s before it, under the current key only. A node that cannot prove this [refuses](../../docs/guarantees.md#availability) the read | Simulation, chaos; `MaxStalenessTest`, `MissedUpdateIT` |
| P3 | When a repair finishes a range, its view rows equal the base table | Simulation and chaos (`drift`); `RepairIT`, `ViewMaintenanceFaultsTest` |
| P4 | Rebuild and repair never replace a newer view value with an older one | Simulation, on each row written to a view store; `SegmentGroupTest`. Chaos sees only values over 10 s old |
| P5 | A view range that is known to be incomplete never answers | Simulation and chaos, which read views during builds and restores; `ViewGateTest`, `OmittedRowTest`, `InterruptedBuildIT` |
| P6 | A dead node's share returns by itself, and views answer meanwhile | Simulation (`dead_node`), chaos (`lost-node`); `NodeLossIT`, `PlannerTest`. [Up to 13 GB at once](../../docs/guarantees.md#availability) |
| F1 | A build merges a row that is spread over many data files | `PartialUpdateBuildIT`: 400 rows, 10 flushes |
| F2 | A base replica that misses an update leaves no stale view row | Simulation, chaos (`skipped-write`), `MissedUpdateIT`. Once at [152,000 writes/s](scale-before-0.3.0.md#1-tb-on-300-nodes), before release 0.3.0 |
| F3 | A build resumes after a crash, repeating no checkpointed task and under 10 s of work | `InterruptedBuildIT`: 256 tasks, three kills, live writes; `ViewBuildFaultsTest` |

| Further promise | Tests |
| --- | --- |
| Base reads, and view reads at `SERIAL`, see every acknowledged write (I2) | Simulation checks that each row is linearizable; chaos |
| A query through an [index](../../docs/cql.md#indexes) without `max_staleness` sees every acknowledged write, and returns only rows that match. An index that is being built gives no partial answer (I19) | Simulation (`indexes`); `IndexModelTest`, `IndexLookupTest`, `IndexIT` |
| `Unavailable`, `Overloaded` and `Invalid` mean that this request was not applied. They do not cover a driver's [earlier attempt](../../docs/drivers.md#errors-and-retries). An unknown outcome is a `WriteTimeout`, or for a late attempt a `ReadTimeout` | Simulation, chaos; `OverloadIT`, `WriteTest`, `DriverStatementTest` |
| The Java, Node and Python drivers work through a node's restart, and Python's [resend](../../docs/drivers.md#errors-and-retries) of a write with a driver timestamp is never applied twice | `DriverIT`, `ResentWriteTest`, `ResendGuardTest` |
| A [full disk](../../docs/operations.md#a-full-disk) stops no node. Reads and deletes continue unless another program takes its reserve, and refused writes resume by themselves | Simulation (`full_disks`), chaos (`full-disk`), `FullDiskTest` |
| A copy of a node or cluster at other addresses never affects its original | `CopiedClusterTest` |
| A [backup](../../docs/backup.md) holds every write acknowledged before it began, and each logged batch whole or not at all | Simulation (`transactions`); `BackupTest`, `BackupFaultTest`, `BackupIT`, `rangeview drill backup` |
| A [restored time](../../docs/backup.md#restoring-a-time) has the schema and roles of that time, every write acknowledged by then, and each logged batch whole or not at all. A gap or a damaged archive is refused | Simulation (`archive`), `chaos --archive`; `ArchiveTest`, `BackupIT` |
| [`undrop`](../../docs/backup.md#undoing-a-truncate-or-drop) brings back every acknowledged row of a retained table, also after moves and lost disks | `UndropTest`, `BackupIT` |
| A view that references large cells returns whole versions of rows, none older than its own | Simulation; `ReferenceViewTest`, `ViewEqualityTest` |
| A page of an [aggregate view](../../docs/cql.md#aggregate-views) counts each base row once, and P2 to P5 hold for its totals (I21) | Simulation (`totals`); `AggregateModelTest`, `AggregateViewMaintenanceTest`, `ViewEqualityTest`, `bench --totals` |
| At each `end`, a [subscriber's](../../docs/changes.md#subscriptions) copy equals a read, and only a fault resets it (I22) | Simulation (`subscriptions`); `SubscriptionTest`, `ViewEqualityTest`, `SubscriptionIT`, `SubscriptionAccessIT`, `bench --subscriptions` |
| An export imports back to equal values | `TransferIT`, `RowSourceTest` |
| A node's own retries apply a write at most once (I1) | Simulation; `BatchApplierTest` |
| Conditional writes are linearizable, and a node's retry gets the first outcome. If that was a failure with over 8 KiB of rows, it gets `Unavailable` | Simulation (`ledger`); `ConditionTest`, `DriftedLeaderTest` |
| A logged batch is applied to all its partitions or to none, once. After `WriteTimeout` it may complete at any later time | Simulation (`ledger`, `transactions`); `TransactionRecoveryTest`, `TransactionIT` |
| Logged batches, with conditions on any partitions and tables, are strictly serializable with all other writes and with reads of one page of a partition, apart from [write order](../../docs/cql.md#transactions) | Simulation (`transactions`); `TransactionTest`, `RealTimeOrderTest`, `TransactionOrderTest`, `TransactionIT` |
| A coordinator that missed a schema change plans again or refuses | Simulation (`ledger`); `MissedSchemaChangeTest` |
| A value expires by the cluster time: no read returns it later, nor a view row that only it qualifies, and no minority of clocks hides or removes it earlier ([limits](../../docs/guarantees.md#lost-writes-and-wrong-answers)) | Simulation (`ledger`); `WrongClockTest`, `FastClockTest`, `ExpiryTest`, `ViewExpiryTest`, `MultiCellTest` |
| An acknowledged increment of a [counter](../../docs/cql.md#counters) counts once, one that timed out at most once, and a refused one never | Simulation (`counters`); `CounterTest`, `ResendGuardTest` |
| Across a [swap](../../docs/cql.md#renaming-and-swapping-views), all pages of a read come from one view | `ViewRenameTest` |
| A [rolling upgrade](../../docs/installing.md#upgrading) keeps these promises, and can be rolled back until it is finalized. Data and backups of every earlier release open whole | `RollingUpgradeTest`, `RecordedVersionTest`, `RecordedLogTest`, `StoredDataIT` |
| A prepared statement or paging state that outlives a schema change is right or an error, unless the driver [omits a new field](../../docs/drivers.md#after-a-schema-change) | `PreparedStatementTest`, `DriverSchemaChangeTest`, `ScanTest`, `ViewRenameTest` |
| Adding or dropping a column keeps the views equal to their table | Simulation (`ledger`); `MultiCellTest` |
| A consumer of a [change stream](../../docs/changes.md) sees every acknowledged change once, in its partition's order, and no refused write. An expired cursor is an error, never a gap | Simulation (`--workload stream`); `chaos --change-stream`; `ChangeStreamTest`, `ImageLogTest`, `ChangesIT`, `ConnectorIT` |
| A view equals its `SELECT` over the table, with collections, user types, TTLs, timestamps, conditions, batches and JSON | `ViewEqualityTest`, on random schemas and writes |
| No other client's clock makes an acknowledged write lose ([write order](../../docs/cql.md#write-order), I3) | `WriteOrderTest`, `ClientClockTest`; simulation, with client clocks off by 3 s; clock steps on separate machines |
| The other [invariants](../../docs/architecture.md#invariants), I4 to I10 | Simulation; for I5, `SegmentGroupTest` |
| Overload causes refusals, not a crash or a wrong answer | `OverloadIT`, `OverloadTest`; `LocalAdmissionTest`; [measurements](feature-measurements.md#three-times-the-peak) |
| A node beyond loopback requires [credentials](../../docs/security.md), and roles limit access | `ConfigurationFileTest`, `InternodeTlsTest`, `LoginTest`, `RoleTest`, `AdminServerTest`, `ClusterDirectoryTest`, `CommandLineIT` |
| Input beyond a [limit](../../docs/cql.md#limits) is refused, and no statement fails in apply | `LimitsTest`, `SyntaxTest`, `BatchApplierTest`, `ApplyPropertyTest`, `StatementFuzzTest`, `WireFuzzTest` |
| A malformed message or stored record does not stop a node | `FrameCodecTest`, `MessageCodecTest`, `MessageFuzzTest`, `RecordFuzzTest`, `DamagedRecordTest` |

With [five replicas](../../docs/operations.md#replicas-and-witnesses), P1, P2 and P6 hold through any two simultaneous losses: dead nodes, empty disks or old copies, also during a build. During a `rebuild`, that view tolerates one.
If an old copy restarts while a further replica is away, its range may wait for that one (`FiveReplicaTest`, `RestartTest`; simulation, chaos).
With three replicas and two witnesses, P1 and P2 hold likewise, and reads continue. A range that has lost two replicas accepts writes once a spare node syncs its log. Until that node has copied the rows, those writes are lost if the survivor's disk is and neither replica returns (`ReplacementLogTest`, `WitnessTest`, `WitnessLayoutTest`; simulation, chaos).
A replica that still needs a snapshot after an absence counts as one of the two losses.

## What the simulation and chaos cover

**Simulation.** `scripts/simulate --first-seed N --count N` runs production nodes on a simulated clock, CPU, network and
disk: 3 to 9 in most seeds, in each layout, and 16 to 24 in some. A seed has 64 rows and 40 s of overlapping faults. It checks each answer against a model, and then every stored
replica. It does not check the answers between injected damage to stored rows and its repair. It restores disks
from any earlier moment, one at a time, or two with five voters. Of 31 guards that were [removed in turn](simulation.md#removing-guards), it caught 30.
Some seeds also run the `transactions` workload: conditional and other batches on two tables, with writes, range deletes, resends and reads of the same rows, column
changes and backups. Its checker (`TransactionHistory`) looks for a cycle in the order that the answers imply, and misses an anomaly that only a search of all orders would show.
Others run `ledger`: conditional writes, logged batches, TTLs and column changes. Others run `indexes`, which creates indexes, and checks the entries of each lookup, `cuts`, which reads several view partitions at once, or `expiries`, whose reads and conditions race a TTL. The answers of these workloads
are not checked after a lost majority. `ledger` caught 11 of [12 removed guards](logged-batches.md#removing-guards).
No seed caught the removal of seven guards of the feeds, and of several others. [Scripted tests](simulation-checks.md#guards-that-no-seed-caught) do.
Its operator sees only the status, and a stall fails the run unless the runbook requires an operator for its faults.

**Chaos.** `bin/rangeview chaos --seed N --shards 2 --rounds N` runs 3 to 6 nodes on one machine, at 500 to 2,000
writes/s. SIGKILL keeps the page cache, so it does not test syncs. Reads pause between injected drift and its repair.
