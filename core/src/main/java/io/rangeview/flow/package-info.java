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
 * flushes lag, and steps while a view range lags. All of it pauses, for at most half of the time, while live writes lag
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
 */
@NullMarked
package io.rangeview.flow;

import org.jspecify.annotations.NullMarked;
