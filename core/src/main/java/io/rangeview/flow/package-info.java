/**
 * The limits and budgets that share a node between requests and maintenance.
 *
 * <h2>Pacing</h2>
 *
 * <p>Event loops and the log writer have the highest thread priority, then the workers that requests wait for, and last
 * flushes, compactions, scans and copies. All have short time slices, and a waking worker preempts no loop. When work
 * queues up, a leader's apply goes before reads, and reads before followers and view writes, so a short overload shows
 * as view lag. Reads that keep delaying writes are limited to their share (docs/overload.md) ({@code CostScheduler}).
 * Near saturation, followers also let entries accumulate briefly, because larger batches cost less, unless a read or a
 * proof waits for them ({@code ApplyPacer}). Compactions get only idle CPU time while they keep up, if the process has
 * the {@code RLIMIT_NICE} or {@code CAP_SYS_NICE} that lets it undo that ({@code IdleScheduling}). With that right, a
 * lagging flush also gets the workers' priority, because writes would soon wait for it, and the JIT compiler gets the
 * lowest during jobs and moves, unless writes lag ({@code CompilerPriorityPolicy}).
 *
 * <p>Store files are written at a rate that follows the incoming writes, and are written and deleted in small steps, so
 * that the log's sync waits for no burst. An apply task has a time limit, and a range with slow entries gets tasks of
 * its own, so that it delays no other range.
 *
 * <p>Restores, builds, scrubs and the steps of large deletes and expiry share one token bucket for each node, in that
 * order of priority; a delete ranks with builds. A probe passes through the event loop, the workers and the log's sync.
 * Beside clients, new work starts at the minimum rate. The rate halves when the probe is slow while the node serves
 * clients, and otherwise grows with the idle CPU time. While CPUs are idle, a probe is slow only at twice its delay
 * without maintenance. Its minimum follows from the node's size, so that a restore ends within an hour and a scrub
 * within a day ({@code MinimumRates}), up to a limit that protects clients. Copied rows also wait while the store's
 * flushes lag, and steps while a view range lags. All but catch-ups pauses, for at most half of the time, while live writes lag
 * on the node or in any view range.
 *
 * <p>In a large cluster, few messages go to the same peer at once, and each socket write costs CPU time. So commit
 * indexes and delta chains travel with the next Raft message to the same node. They, feed frames and periodic probes
 * otherwise wait for a round of deferred writes ({@code DeferralSchedule}). Once a node's CPUs are a third busy, its
 * loops keep an interval of up to 1 ms between turns, and its log syncs about every third turn ({@code TurnPacer}).
 *
 * <p>Bulk messages have their own queue on each connection, and leave in fragments that other messages overtake. When
 * the other queue fills, Raft and control messages are dropped last. Overload (docs/overload.md) describes admission,
 * and {@code ServiceLimits} derives its time constants.
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I11. A write is refused for load only because of its coordinator, its own base range, or a view range that it
 *       changes ({@code ShardCoordinator}, {@code WriteProposer}, {@code ViewLagCheck}).
 *   <li>I16. A request's queues are bounded, a replica drops it past its deadline, and retries after overload or
 *       silence are a bounded share of the requests ({@code RequestChannel}, {@code ReadThrottle},
 *       {@code RetryBudget}).
 * </ul>
 *
 * <h2>What clients see of overload</h2>
 *
 * <p>A node slows a connection before it refuses its writes. Each connection runs a window of statements at once, which
 * shrinks while they are slow or the views lag. The others wait, in order. A wait must end before the client's timeout,
 * which the node knows only from the driver's default:
 *
 * <table>
 *   <caption>Requests</caption>
 *   <tr><th>Requests<th>Wait up to<th>Then
 *   <tr><td>Unlogged batches of the Python driver, as of cqlsh's {@code COPY FROM}
 *       <td>50 s
 *       <td>They start, within the limits below
 *   <tr><td>Other writes of the Python and Node.js drivers
 *       <td>6 s
 *       <td>The same
 *   <tr><td>Unlogged batches of other drivers. Their other writes wait only behind those
 *       <td>1 s
 *       <td>The same
 *   <tr><td>Reads and writes of a role with a low priority
 *       <td>50 s
 *       <td>{@code Overloaded}
 * </table>
 *
 * <p>The Python driver before 3.26 gives the stream id of a request that timed out to another one. So it gets no
 * response whose id it has reused. A response that is ready from 8 s on, near the driver's default timeout, is held if
 * that id's turn may be near: until 12 s after the request, and at most until the client has used its other free ids.
 * The connection closes rather than retransmit a timely response beyond 10 s. Once a node has seen a timeout expire, it
 * avoids that age too for a minute, and answers requests that have waited for half of it with {@code Overloaded}. A
 * waiting write that the driver may take as acknowledged runs in any case, even after its connection has closed.
 *
 * <table>
 *   <caption>A write is refused when</caption>
 *   <tr><th>A write is refused when<th>What helps
 *   <tr><td>Its coordinator has more unfinished requests than it completes in about 250 ms, or 50 to 100 ms while it
 *       refuses many on saturated CPUs. A large write counts as several
 *       <td>Fewer requests in flight, or more nodes
 *   <tr><td>Its range's leader has a queue of about 400 ms, or all other replicas are about a second behind
 *       <td>Spreading the writes over more partitions; smaller rows and collections
 *   <tr><td>The event loops or CPUs are saturated, and it has waited in its coordinator until it could no longer finish
 *       in time
 *       <td>Fewer requests in flight, or more CPUs
 *   <tr><td>It changes a view range of which two replicas are about a second behind, or one is and another is down
 *       <td>Buckets (docs/scaling.md), if one view partition takes many of the writes
 * </table>
 *
 * <p>The coordinator first repeats a refused write after a pause, so a client that waits for its answers slows down and
 * sees no error. Its retries are limited to a tenth of the requests, so they do not add to the overload. A range
 * without a leader stops no write to another range, except for the logged batches (docs/guarantees.md) that depend on
 * it and their rows.
 *
 * <p>A view replica is behind if most base ranges are late there, so one or two slow machines refuse only the writes
 * that need them. Fewer late ranges count once they are 5 s late, unless two of their replicas are slow. Under
 * overload, a view with a {@code max_staleness} below about 6 s can therefore refuse reads.
 *
 * <p>Reads avoid a replica that lags, is slow (docs/operations.md) or replays its log. They are charged for the rows
 * that they examine, also deleted and expired ones. A <em>scan</em> is a read of several partitions, or of over 8,192
 * rows at once. While a shard serves other reads, it runs one scan at a time.
 *
 * <table>
 *   <caption>A node's writes are</caption>
 *   <tr><th>A node's writes are<th>Reads get at least<th>Of which scans get
 *   <tr><td>Waiting under 20 ms for its CPUs
 *       <td>All that they ask for
 *       <td>The same
 *   <tr><td>Waiting longer
 *       <td>Half of the writes' CPU time, or an eighth of a core for each shard
 *       <td>Half
 *   <tr><td>Refused in large numbers
 *       <td>A tenth of it, or a sixteenth of a core
 *       <td>Half
 * </table>
 *
 * <p>A read gets {@code Overloaded} if it would wait for over 225 ms on every replica, or 1 s if it has several
 * partitions. While a node's reads queue, each connection runs one at a time, and its others wait for up to 1 s, or 250
 * ms while writes are refused, and then only about 32 of them. A connection that does not read its responses delays
 * only its own requests. Its reads stop when it closes.
 */
@NullMarked
package io.rangeview.flow;

import org.jspecify.annotations.NullMarked;
