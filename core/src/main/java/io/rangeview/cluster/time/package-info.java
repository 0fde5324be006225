/**
 * The clock protocol. It answers two questions: what time it is, and whether this node's clocks have stopped.
 *
 * <h2>Assumptions</h2>
 *
 * A minority of wall clocks may show anything. A monotonic clock may stop, or run at a rate that is wrong by up to an eighth, but it
 * never jumps ahead. Both clocks of a node may stop together, as in a paused virtual machine; nothing on that node shows it.
 *
 * <h2>The time</h2>
 *
 * Each second, {@code ClockSynchronizer} asks the peers for their wall clock and their {@code NodeTime}. {@code ClockVote} turns the
 * replies into an interval, which {@link io.rangeview.runtime.ClusterClock} publishes: the cluster time, and its uncertainty. The
 * uncertainty is 0 unless clocks differ by over a second and no majority decides, as between the last two nodes of three.
 *
 * <pre>
 * use of the time                 while it is uncertain                                   enforced in
 * removal of expired values       by the earliest time, which is that of log entries      RowCleaner
 * a new TTL                       counts from the latest time                             Command
 * a read, condition or list index refused if its value expires within the interval        VisibleRow
 * ttl() of an expiring value      refused                                                 VisibleRow
 * now() in a write                the driver timestamp if it fits, otherwise refused      WriteTimeSource
 * </pre>
 *
 * <h2>Expiries</h2>
 *
 * Cluster times that agree can still differ by a second or two. So reads and log entries use the <em>causal time</em>: every message
 * carries the latest second that its sender has used, and the recipient uses no earlier one from then on. A read hides a value only
 * once its confirmation or proof has carried that second to the leader and a majority, from which every later read and leader learns it.
 *
 * <h2>Stopped clocks</h2>
 *
 * A view proof and a role lease are valid for a duration, so a node must rule out a pause before it uses one. It needs a second clock
 * for each read, each request of a stored role, and each write that evaluates the time ({@code PauseGuard}):
 *
 * <ol>
 *   <li>A driver timestamp that agrees with this node's time confirms it, without a message.
 *   <li>Otherwise {@code PauseDetector} asks a majority. A peer's lead is a pause: it ages all earlier proofs and leases, and the node
 *       is unsynchronized until its next vote.
 *   <li>If no majority answers, the node assumes a pause of {@link io.rangeview.runtime.ClusterClock#UNCONFIRMED_PAUSE_MICROS} plus the
 *       timestamp's lead. With the default {@code max_staleness}, the request then needs a proof ({@code ViewReader}) or a lease
 *       ({@code RoleLease}) from after its arrival. A write that evaluates the time is refused.
 * </ol>
 *
 * <p>A client whose clock lags by the whole pause still hides it. See journal/design/stopped-clocks.md.
 */
@NullMarked
package io.rangeview.cluster.time;

import org.jspecify.annotations.NullMarked;
