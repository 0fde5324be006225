/**
 * Transactions: logged batches of several partitions, by two-phase commit over the ranges' logs.
 *
 * <h2>A transaction</h2>
 *
 * The {@link io.rangeview.table.transaction.TransactionCoordinator} runs on the client's node. Each step is one log entry for each
 * part, or one in the <i>home range</i>, which is that of part 0.
 *
 * <ol>
 *   <li><b>Prepare.</b> A range checks the limits and the write order of its part, and stores it as an {@link
 *       io.rangeview.table.transaction.Intent}, which locks the rows and key intervals that it names. It never waits. Its vote is a
 *       rank above those of the partition's other intents and applied parts. The highest vote is the final rank. A part that meets no
 *       undecided one is <i>optimistic</i>; if all are, the next two steps are skipped.
 *   <li><b>Await</b> waits until the optimistic parts that the transaction has met are so no longer, and votes above them. Any later
 *       step ends a part's optimism, this one too. It is skipped if there are none, as in a partition that always has a batch.
 *   <li><b>ReserveRank</b> takes the final rank from the {@link io.rangeview.table.transaction.RankSequencer}.
 *   <li><b>Confirm</b> tells the final rank to the parts that voted for a lower one, and to all if there are conditions. Such a part
 *       waits until no part of a lower rank overlaps it, and only then tests its conditions, limits and write order.
 *   <li>A part without conditions gets up to two more confirmations, which wait for undecided parts of its client (below).
 *   <li><b>Decide</b> logs the decision in the home range. That is the commit point. It fails if the intent of part 0 is gone.
 *   <li><b>Commit</b> passes the decision to each part. Once all are applied, the client gets its answer.
 *   <li><b>Forget</b> removes the decision.
 * </ol>
 *
 * <pre>
 * PREPARED --------------------------------&gt; COMMITTED --&gt; (DELETING) --&gt; removed
 *     \--&gt; CONFIRMED --&gt; EVALUATED ----------/                Abort removes an intent before COMMITTED
 * </pre>
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>T1. A partition applies its parts in the order of their final ranks ({@link io.rangeview.table.transaction.PartitionQueue}).
 *       A stored rank is a lower bound of the final one, so a part waits while an intent has a lower rank, unless that is stalled
 *       and neither it nor a write queued before it locks the same rows. Transactions without
 *       conditions therefore share their locks, and any number of them proceed at once on one row.
 *   <li>T2. Every part has stored the final rank before the decision. So a part that is prepared later ranks higher.
 *   <li>T3. There is no deadlock. A part waits only for lower ranks or an optimistic part, whose transaction waits for nothing.
 *   <li>T4. A committed part is applied, once, and no entry exceeds the limits of a write. A part is prepared only if its rows stay within
 *       their limits in any order with the other intents ({@link io.rangeview.table.edit.WriteGrowth}). If they have become more expensive
 *       since, it is applied in steps ({@link io.rangeview.table.edit.PartStep}). An unfinished delete that would remove its values first passes its rows.
 *   <li>T5. Nothing unfinished is evicted. Beyond the limits of the {@link io.rangeview.table.transaction.IntentTable}, a prepare is
 *       {@code Overloaded}.
 *   <li>T6. A transaction commits only once all that precede it, also through others, have all their intents. So a read that starts
 *       after it was seen waits for those. One without a reserved rank follows only committed ones. One with a lower reserved rank had
 *       asked for it by then, and so had finished its prepares and its await. A part that passes a stalled one precedes it.
 *   <li>T7. A batch replaces nothing that has followed a later write of its client, and loses only to its client's later writes.
 * </ul>
 *
 * <h2>Other work</h2>
 *
 * A write to one partition that meets a part or a lock is stored as a {@code QUEUED} intent. It runs once the parts and the
 * overlapping writes that arrived before it are gone, and no overlapping part has tested its conditions. During a stall it waits only
 * for its own rows. An entry runs at most one intent, and the leader proposes further entries as soon as intents can run. A decided
 * home part that delays nothing is left to the entry of its commit, or to the next tick.
 * A base read, a view's proof and a schema change wait for the intents that precede them
 * ({@link io.rangeview.table.transaction.IntentMonitor}). Expiry does not pass the time of a condition that is yet to be tested.
 *
 * <h2>A client's order</h2>
 *
 * A batch is <i>late</i> if a later write of its client precedes one of its parts in a row. A <i>foreign</i> write is one of another client, or
 * one with conditions. Each part votes whether it is late, and names the last foreign write that it follows ({@link
 * io.rangeview.request.transaction.OrderVote}).
 *
 * <ul>
 *   <li>Every batch takes effect at its rank. A late one counts as preceding its overtake, so it commits only if all foreign writes that it
 *       follows are older than its issue, by more than clocks may differ. A foreign batch has the time of its decision, because by T6 it
 *       follows nothing that arrives later. Otherwise the late batch waits for its client's lower parts to be decided,
 *       omits the parts that they overwrite, and is refused if that does not suffice.
 *   <li>A client's earlier batches on the same rows must then precede the overtake too. So each batch inherits their last foreign write, and
 *       waits for those that are undecided and may not have reported it, unless its reservation shows that no batch has met a recent one.
 *   <li>With the client jar, a duplicate commits without effect. <b>Refuse</b> records an {@code Invalid} in the home range, and so stops all other attempts.
 * </ul>
 *
 * <p>A transaction that starts before feature version 7 is backdated to its overtake instead, unless a condition has read its cells since.
 *
 * <h2>Failures</h2>
 *
 * A replica with an overdue intent sends <b>Resolve</b> to the home range. That returns the decision, or else removes the intent of
 * part 0. If there is none, it refuses all later prepares with that initial rank or a lower one, so no abort needs a record. The leader
 * of a home range delivers each overdue decision itself. While a home range has no majority, the rows of its prepared transactions
 * stay locked, unless their coordinator is alive and has not sent its decision.
 *
 * <p>A transaction with many parts takes many round trips for each step. Its coordinator renews a lease at the home range's leader, which
 * meanwhile refuses to resolve it ({@link io.rangeview.table.transaction.TransactionLeases}).
 *
 * <h2>Waiting, as clients see it</h2>
 *
 * <p><b>Waiting.</b> A batch locks the rows that it writes or tests, present or not, and the ranges that it deletes.
 * Conditions on only static cells lock their partition. Reads and writes of those rows wait until it is applied.
 * Batches without conditions share their locks, so many can run on one row at once, though hundreds can time out on
 * busy nodes; only while batches meet other clients' recent writes do one client's batches on some of the same rows
 * commit one after the other. A batch that meets another in a partition takes two to four more round trips. Conditional
 * batches on one row run one after the other, so keep the number in flight small; beyond 256 they get
 * {@code Overloaded}. There is no deadlock. If a batch's node or one of its ranges fails, its locks can last longer
 * (docs/guarantees.md).
 *
 * <p>A batch gets {@code Overloaded} if it could exceed a limit of a row together with the unfinished ones, or if it or
 * one of those copies list elements into the same row.
 *
 * <p>Reads of the partition's other rows do not wait. Writes to them wait for about a second at most, so that no read
 * sees them before the batch.
 */
@NullMarked
package io.rangeview.table.transaction;

import org.jspecify.annotations.NullMarked;
