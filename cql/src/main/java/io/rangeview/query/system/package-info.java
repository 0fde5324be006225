/**
 * The read-only tables through which drivers discover nodes, tokens and the schema.
 *
 * <h2>What drivers see</h2>
 *
 * <table>
 *   <caption>Feature</caption>
 *   <tr><th>Feature<th>Behavior
 *   <tr><td>Default timestamps
 *       <td>Order the writes (docs/cql.md) of one session, which {@code CLIENT_ID} identifies. The Python driver and
 *       gocql send none, so their timestamps order the writes from one address
 *   <tr><td>Keyspace replication
 *       <td>Whatever the keyspace declared, three sites report {@code NetworkTopologyStrategy} with 1 for each. Other
 *       clusters report {@code SimpleStrategy} with their number of copies, at most 3, or 1 with leader routing
 *   <tr><td>Schema agreement
 *       <td>Immediate, also while nodes are down. A node that does not know a table, column or type yet fetches the
 *       schema before it answers
 *   <tr><td>Events
 *       <td>Schema, topology and status changes
 *   <tr><td>Host ids
 *       <td>Derived from the address, so a node that rejoins with an empty disk keeps its host id
 *   <tr><td>Tracing
 *       <td>A trace shows the wait for admission, and each attempt at a replica with its time and answer, but no
 *       values. Its coordinator keeps the latest traces in memory; read one from {@code system_traces} by
 *       {@code session_id} on any node
 * </table>
 *
 * <p>The tables {@code system.local}, {@code system.peers}, {@code system.peers_v2}, {@code system_schema.*} and
 * {@code system_virtual_schema.*} have the columns that drivers read. They report Cassandra version 4.0.0.
 * {@code system.size_estimates} is sampled when it is read, and {@code system_auth} has no tables.
 */
@NullMarked
package io.rangeview.query.system;

import org.jspecify.annotations.NullMarked;
