/**
 * Roles, their passwords and their permissions.
 *
 * <h2>Leases</h2>
 *
 * <p>A node uses stored roles under a lease, which any other node renews that reaches a majority of some range or of
 * the metadata group, so roles work while the metadata group is down. The lease lasts 8 s, or the largest
 * {@code max_staleness} of any view if that is longer. It loses 8 s when no second clock confirms (docs/operations.md)
 * the node's time, since that node may have been paused.
 *
 * <table>
 *   <caption>Nodes that are down, cut off or stalled</caption>
 *   <tr><th>Nodes that are down, cut off or stalled<th>The statement
 *   <tr><td>One
 *       <td>Waits until that node has the change or its lease has expired. {@code WriteTimeout} if that takes over 10 s
 *   <tr><td>Two or more, including one whose {@code remove-node} has not finished
 *       <td>{@code WriteTimeout}. The change is committed, and holds on every node that reaches one that has it
 *   <tr><td>Removed in their absence, or cut off as their removal ends
 *       <td>Waits until their leases, which no member renews, have expired, or other nodes have their addresses.
 *       {@code WriteTimeout} if that takes over 10 s
 *   <tr><td>None, but all members have restarted within one lease after a {@code remove-node}, before
 *       {@code upgrade --finalize}
 *       <td>Waits until one lease after that removal. {@code WriteTimeout} if that takes over 10 s
 * </table>
 *
 * <p>A node uses a new grant on a keyspace, table or view once it has stored the schema that the grant refers to.
 *
 * <p>A node without a lease answers a stored role's statements with {@code Unavailable} and its admin changes with 503,
 * and closes its CQL logins. {@code admin} is not affected. So that the last node of an outage can be monitored, it
 * still serves metrics and status, without keys, by the roles that it last knew.
 */
@NullMarked
package io.rangeview.cluster.role;

import org.jspecify.annotations.NullMarked;
