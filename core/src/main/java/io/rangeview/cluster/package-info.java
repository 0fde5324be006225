/**
 * The cluster's replicated metadata (nodes, range map, schema, jobs and roles) and the commands that change it.
 *
 * <h2>Metadata and node loss</h2>
 *
 * <p>One more Raft group holds the nodes, range map, schema, roles and jobs. Reads, writes and feeds go on while it is
 * down. A node uses its roles under a lease from any peer, which a revocation outwaits ({@code RoleLease},
 * {@code RevocationBarrier}). Every node receives its log, so commands are proposed in rounds, whose interval grows
 * with the cluster. Its leader moves replicas: the target joins the range as a learner, copies a base snapshot, copies
 * its view replicas from a peer, and then replaces the old replica by joint consensus. If that one is down, the target
 * replaces it as soon as its base replica has caught up, and the range starts no other move until the views have
 * followed. A move does not wait for a view whose first build is paused, nor indefinitely for segments whose base range
 * is unavailable. A change of layout adds or removes slots 3 and 4 by the same moves. A node with an empty or old disk
 * or a damaged log rejoins under a new id; a damaged store is replaced under the same id ({@code StoreRecovery}). A
 * base replica that is behind the Raft log, or that returns far behind the other voters, fetches only the rows that the
 * change log names. A replica that has rows stages a snapshot on its disk, and replaces them only when it is whole. It
 * pins the others' change logs meanwhile, so a copy that outlasts the Raft log is followed by one of the changed rows.
 * From the third on, those are not paced.
 *
 * <p>Each node compares its own write delay (link, queues and unapplied entries) with that of a few random peers, so
 * that load on all nodes makes none count as slow. A slow node (journal/design/slow-nodes.md) tells all peers, whose
 * {@code HealthDirectory} serves leadership, feeds, reads, jobs, the planner and the events for drivers (I18).
 *
 * <p>A node announces which work it takes ({@code NodePhase}, {@code ShardLifecycle}). After a start or a partition it
 * first catches up. Under load it then accepts a growing share of its leaderships, more slowly while the JIT compiler
 * is busy ({@code ServiceRamp}), because only real traffic compiles the right code. It declines work only while a
 * majority of the others serves, so that a common fault cannot make all nodes decline. While a range has no leader, one
 * write of each coordinator searches for it, and the others wait there instead of queueing in front of the election
 * ({@code HeldWrites}).
 *
 * <h2>Sites</h2>
 *
 * <p>A site (docs/sites.md) is a failure domain above the rack, and placement spreads voters and view slots over sites
 * first. A lost site is an outage, so nothing is copied for it. The preferred site restricts the planner's choice of
 * preferred leaders. Everything else that has a choice of replicas starts at one in its own site ({@code LocalSite}):
 * reads, the caching replica, feeds and copies.
 *
 * <p>Which node is near is configured, so that choices do not flap; how far the others are is measured. A site's
 * distance is its shortest recent round trip, less that within the node's own site ({@code SiteDistances}). It is
 * subtracted before a node judges itself slow, and extends attempt timeouts and transfer windows. Election timeouts and
 * the limits of staleness are fixed: they exceed the supported round trip twenty times, and bound how long clients
 * wait.
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I18. A slow node leads no range and is the source of no feed and the target of no move while a healthy node
 *       could be. No quorum or proof depends on that ({@code HealthDirectory}, {@code LeadershipPolicy},
 *       {@code SourceSelector}, {@code MovePlanner}).
 * </ul>
 */
@NullMarked
package io.rangeview.cluster;

import org.jspecify.annotations.NullMarked;
