/**
 * The reads and writes that a table accepts.
 *
 * <h2>A write</h2>
 *
 * <table>
 *   <caption>Where</caption>
 *   <tr><th>Where<th>What happens<th>Classes, in order
 *   <tr><td>The client's connection
 *       <td>The statement is admitted, planned, and turned into one write for each partition. This node is its
 *       <em>coordinator</em>
 *       <td>{@code ClientSession}, {@code StatementDispatcher}, {@code QueryProcessor}, {@code WritePlan},
 *       {@code WriteDispatcher}, {@code ClusterDatabase}, {@code WriteRouter}
 *   <tr><td>The coordinator's shard
 *       <td>The write is numbered and sent to the range's leader, with retries through elections for up to
 *       {@code request_timeout}. It waits here while event loops are saturated, because no heartbeat or proof could
 *       overtake it later
 *       <td>{@code ShardCoordinator}, {@code HeldWrites}, {@code DispatchWindow}, {@code RequestChannel}
 *   <tr><td>The leader
 *       <td>It adds its time and proposes the entry. One writer thread per node syncs the entries of all groups
 *       together
 *       <td>{@code RequestHandler}, {@code WriteProposer}, {@code HostedGroup}, {@code RaftNode}
 *   <tr><td>Every replica
 *       <td>On its loop if the write is small, its row is in memory and the loop has time, and otherwise on a worker,
 *       it reads the row, merges the write, and derives the old and the new row of each view. Rows and one change log
 *       record go to the store atomically
 *       <td>{@code ApplyScheduler}, {@code LoopApplier}, {@code BaseReplica}, {@code BatchApplier},
 *       {@code TransactionApplier} (which queues it behind locks), {@code WriteApplier}, {@code WriteStages},
 *       {@code ChangeRecorder}
 *   <tr><td>Every replica
 *       <td>The leader answers. Replicas exchange delta chains, and each sends the view deltas that another has
 *       confirmed as live frames
 *       <td>{@code BaseReplica}, {@code ChainVerifier}, {@code FeedSource} (a {@code ReplicaObserver}),
 *       {@code RangeSource}, {@code OutgoingFeed}, {@code StreamSender}
 *   <tr><td>Every view replica
 *       <td>It stores the rows, which have stayed encoded since apply, with their feed's position
 *       <td>{@code SubscriptionManager}, {@code EventApplier}, {@code view.subscriber.FrameWriter}, {@code ViewWriter}
 * </table>
 *
 * <p>So no live frame carries a misapplied write. A refusal waits for that confirmation too, and so does a write that
 * other rows could refuse ({@code RowDependence}), or that follows a possible missed update.
 *
 * <p>A range or partition delete removes a bounded number of rows per entry, so that it does not block its range. The
 * rest is replicated state, and the leader proposes further steps until it is done. Base reads and conditions apply
 * that rest to the rows that they load ({@code PendingDeleteMask}). A schema version is also a log entry, so replicas
 * agree on the views at every index.
 *
 * <p>Apply charges what an entry decodes and produces to one budget ({@code ApplyBudget}). It refuses a write at a
 * fixed limit (docs/cql.md), and ends a step of a delete, expiry or sweep at a lower one. A committed part of a batch
 * that has come to exceed the limit is applied in steps ({@code PartStep}). Only as many large entries run at once as
 * fit at their maximum size ({@code LargeEntryPermits}). If a batch has too many bytes of view deltas, its views catch
 * up instead.
 *
 * <h2>Conditions, batches and expiry</h2>
 *
 * <table>
 *   <caption>Feature</caption>
 *   <tr><th>Feature<th>Mechanism<th>Classes
 *   <tr><td>Conditional write
 *       <td>Every replica tests the conditions as it applies the entry. The leader answers once another replica's delta
 *       chain has matched. The session table keeps the outcome for retries
 *       <td>{@code ConditionEvaluator}, {@code Session}
 *   <tr><td>Overtaken write
 *       <td>A range's state lists the writer, timestamp, cells and order index of its latest writes. A write that a
 *       later one of its writer precedes in a row goes before that one, or is refused
 *       <td>{@code RecentWrites}, {@code OvertakeCheck}, {@code LateWrite}, {@code WriteOrder}
 *   <tr><td>Overtaken batch
 *       <td>It keeps its rank. Its parts vote for the last write of another client that they follow, and it commits
 *       only if that precedes its issue. In doubt, the coordinator asks all nodes when the client's later writes
 *       arrived
 *       <td>{@code PartVoter}, {@code ForeignWrites}, {@code OrderVotes}, {@code ArrivalSurveyor}
 *   <tr><td>Duplicate, ordered session
 *       <td>The records also stop the other attempts of a decided write, and a write whose successor in its session has
 *       arrived
 *       <td>{@code DecidedAttempts}, {@code TruncationFence}
 *   <tr><td>Late attempt
 *       <td>A range keeps each writer's latest attempt, also as of the last truncation. It refuses an attempt that may
 *       be older with a challenge, which only a driver that still awaits it answers
 *       <td>{@code AttemptMarks}, {@code AttemptCheck}, {@code Challenges}
 *   <tr><td>Collection, user type
 *       <td>One cell holds the CQL value, and the row holds a stamp for each element. Reads and views treat it as a
 *       scalar
 *       <td>{@code ElementEditor}, {@code ElementStamps}
 *   <tr><td>Counter
 *       <td>An ordinary cell. An increment has no timestamp, so no rule of write order applies to it, and the session
 *       table stops retries
 *       <td>{@code RowEditor}, {@code CounterRules}
 *   <tr><td>Static cells
 *       <td>A row with an empty clustering, before the partition's other rows
 *       <td>{@code RowProjector}
 *   <tr><td>Logged batch
 *       <td>Two-phase commit over the ranges' logs. Each range stores its part as an intent, which locks its rows. The
 *       first part's range logs the decision. A replica with an overdue intent asks that range, which aborts the batch
 *       unless it is committed
 *       <td>{@code TransactionAttempt}, {@code TransactionApplier}, {@code IntentMonitor}
 *   <tr><td>Order of logged batches
 *       <td>Each part votes for a rank, the highest counts, and partitions apply parts in rank order. So batches
 *       without conditions share their locks, and none deadlock. A batch that meets another takes its rank from a
 *       majority of three fixed ranges, so that ranks follow real time whatever the clocks show. Other writes to a
 *       locked row queue as intents, and reads wait
 *       <td>{@code PartitionQueue}, {@code IntentTable}, {@code LockSet}, {@code RankSequencer}
 *   <tr><td>TTL
 *       <td>Base and view records state when they expire, so reads hide them at once. Each message carries the latest
 *       second that its sender has used, so no read or condition undoes an expiry that another has seen. An index
 *       orders the rows by expiry, and the leader proposes their removal in steps
 *       <td>{@code RowExpiry}, {@code ExpiryWindow}, {@code ExpiryIndex}, {@code RowCleaner}
 *   <tr><td>Stale plan
 *       <td>The schema holds the version of each table's last change. Apply and reads refuse an older plan, and a
 *       source proves no view to a node that lacks the change
 *       <td>{@code Schema}, {@code WriteApplier}, {@code RequestHandler}
 *   <tr><td>Oversized view key
 *       <td>The view stores a marker where the row would sort, and a read that reaches it is refused
 *       <td>{@code OmittedRow}, {@code OmittedRowFinder}
 *   <tr><td>Dropped column
 *       <td>Column ids are never reused. A sweep rewrites the table in steps
 *       <td>{@code RowCleaner}
 *   <tr><td>Tombstone purge
 *       <td>After 10 days, by the expiry index for an expired row, and otherwise by the next write or scrub
 *       <td>{@code RowCleaner}, {@code BaseScrub}
 * </table>
 *
 * <p>The expiry index and the writes of intents are rows of internal tables, so digests, snapshots and scrubs cover
 * them. A shard runs one expiry or sweep step at a time, on the maintenance budget. Writes with a TTL pay for further
 * steps, so expiry keeps up with them ({@code ExpiryCredit}).
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I1. A write is acknowledged after majorities of the voters and of the replicas have synced it, and the leader
 *       has applied it. A retry applies it at most once ({@code WriteProposer}, {@code SessionTable}).
 *   <li>I2. A base read sees every acknowledged write ({@code BaseReplica.confirmFreshness}).
 *   <li>I3. No clock makes an acknowledged write lose to another client's earlier one (write order (docs/cql.md))
 *       ({@code WriteOrder}, {@code ClientClock}).
 *   <li>I4. A view row, or a row's index entries, are one function of one fully merged base row ({@code ViewFunction},
 *       {@code IndexFunction}).
 * </ul>
 */
@NullMarked
package io.rangeview.table;

import org.jspecify.annotations.NullMarked;
