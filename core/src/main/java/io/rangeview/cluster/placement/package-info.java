/**
 * Decides where replicas, leaders and metadata voters belong, as functions of the metadata and the nodes' health.
 *
 * <h2>Changes of the layout</h2>
 *
 * <p>Requests go on meanwhile, and no view row moves. Between three voters and five, or with only five nodes, a range
 * has four voters for the time of one copy, and may then not survive a rack's loss. A change to five voters is refused
 * unless five nodes answer within 5 s. If fewer remain during it, it waits until you start or add one, or change back.
 * A cluster with five voters keeps at least five nodes. To give up one of those, add another first, or change to
 * {@code --replicas 3 --witnesses 0}. Such a change gives up a replica that has been down for a minute before any live
 * one, and another node then builds its views. A range with one live replica starts its second copy within seconds, on
 * any node that is none of its voters. Writes resume as soon as that node logs them, for up to 0.5 to 4 GB for each
 * surviving node, by its memory. If there is no such node, add one or start a stopped one. So {@code status} counts two
 * tolerated failures with witnesses only from six nodes on.
 *
 * <h2>Dead nodes</h2>
 *
 * <p>A node that returns after its share has moved sets its data aside and joins as a new node, through its
 * {@code seeds} or the members that it knew. A node is dead only if no majority of the metadata voters reaches it. One
 * dead node's share always moves if a node is spare, also that of a rack's only node, unless that is its site's only
 * node. It goes to other racks while no node of its own would keep 15% of its space free. So do the shares of two dead
 * nodes with five voters. If more nodes are down, and make up over a fifth of the cluster or over half of a rack,
 * nothing moves by itself: run {@code remove-node} for those that will not return. A removed node's share goes to other
 * racks once its whole rack has been down for a minute. The share of a lost site (docs/sites.md) never moves by itself.
 *
 * <h2>Slow nodes</h2>
 *
 * <p>A node is slow while its CPUs, disk or link delay writes by over 10 ms, and several times as long as on its peers.
 * Its log names the delays. It stays slow for 10 s after that ends, and for up to 5 minutes if it recurs. If over a
 * third of the nodes are slow, only those with replicas that are behind count.
 *
 * <table>
 *   <caption>When</caption>
 *   <tr><th>When<th>What happens
 *   <tr><td>It becomes slow
 *       <td>Other replicas take its leaderships, feeds and reads. It gets no further replica, unless a restore has no
 *       other target in its rack
 *   <tr><td>32 requests are unfinished on it
 *       <td>Java drivers leave it (docs/drivers.md). Other drivers cannot be moved, so its replicas lag first
 *   <tr><td>A replica on it is 5 s behind
 *       <td>{@code status} counts that replica as failed
 *   <tr><td>That lasts for {@code node_down_timeout}
 *       <td>Such replicas move one at a time, each once its replacement has caught up
 *   <tr><td>Another replica's node stops
 *       <td>A range with witnesses replaces that one at once. One without them accepts only the writes that the slow
 *       node can apply
 * </table>
 *
 * <h2>The second and third node</h2>
 *
 * <p>The second and third node of a cluster are {@code JOINING} until every range has gained a replica. <b>A one-node
 * cluster refuses writes to each range until the second node has copied it.</b> So give the second node room for all
 * data. If it cannot finish, {@code remove-node} ends the refusal. It accepts a {@code JOINING} node, live, dead or
 * replaced at its address, and loses no write. It first scans the replicas that would remain alone, and refuses if one
 * is damaged, or if only the dead node could confirm a write or a restarted disk. Then start that node and run
 * {@code repair}, or else {@code recover-range}. If damage is found during the removal of a live node, that node first
 * restores the replica. With a dead node, the range has no leader until {@code recover-range --keep}, as the log says.
 * A removed {@code JOINING} node exits, also if it returns later. Empty its data directory to join again. Start the
 * third node only after the second has joined: if both stop, the metadata group has no majority.
 */
@NullMarked
package io.rangeview.cluster.placement;

import org.jspecify.annotations.NullMarked;
