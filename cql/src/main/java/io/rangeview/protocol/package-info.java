/**
 * The server side of the CQL native protocol, version 4.
 *
 * <h2>Late attempts</h2>
 *
 * <p>A paused node or a slow network can deliver an attempt after its retry has succeeded. Where that could undo a
 * {@code TRUNCATE} or a later write, the node answers with an error that the default retry policies answer by sending
 * the request to it again. Except for batches of gocql, drivers resend only requests that the application still awaits,
 * so the late attempt ends there, and a current one succeeds after one more round trip.
 *
 * <table>
 *   <caption>Driver</caption>
 *   <tr><th>Driver<th>Prepared statement<th>Text statement
 *   <tr><td>Java, Node
 *       <td>{@code Unprepared}
 *       <td>{@code ReadTimeout} with enough answers and no data
 *   <tr><td>Python
 *       <td>{@code WriteTimeout} of type {@code BATCH_LOG}
 *       <td>The same
 *   <tr><td>Others
 *       <td>{@code Unprepared}
 *       <td>{@code WriteTimeout} of type {@code BATCH_LOG}
 * </table>
 *
 * <p>A current write meets this around a {@code TRUNCATE}, with the client jar for 2 s after it, or if its timestamp is
 * over 2 s old. The application sees the timeout if its retry policy does not retry it, or has already retried the
 * request. To apply the statement then, send it with the same timestamp to the same node within 10 s.
 *
 * <h2>Stopping nodes</h2>
 *
 * <p>A node that gets SIGTERM is announced to the Java driver as removed, and seconds later as added. The driver then
 * closes its connections itself, and no request fails. A {@code NodeStateListener} sees {@code onRemove} and
 * {@code onAdd}. That is omitted if over half of a site's nodes stop together. A node that stops within 3 s of such an
 * announcement waits until the driver knows all nodes again. A slow node (docs/operations.md) is announced likewise
 * until it recovers, so a statement with {@code setNode} cannot reach it. A stopping node closes other connections when
 * they are idle, so a write that is on its way at that moment has an unknown outcome.
 *
 * <h2>Resends</h2>
 *
 * <ul>
 *   <li><b>Python</b> resends any statement after a broken connection. If the first attempt may have been applied, the
 *       resend succeeds where it changes no value, nor a timestamp in a table with a stream, and otherwise gets
 *       {@code WriteTimeout}. So does a repeated statement under a {@code timestamp_generator} that repeats its values.
 *       With {@code use_client_timestamp = False}, a resend is a new write. Equal counter (docs/cql.md) increments of
 *       different sessions all count, even with one timestamp. Under a policy that never retries, all but one get
 *       {@code WriteTimeout}.
 * </ul>
 *
 * <h2>Limits</h2>
 *
 * <table>
 *   <caption>Limit</caption>
 *   <tr><th>Limit<th>Per connection<th>Per node<th>Beyond it
 *   <tr><td>Request size
 *       <td>2.9 MiB with {@code memory} 512m, 6.7 MiB with 1g, 16 MiB from 2.3g
 *       <td>
 *       <td>{@code Invalid}; the body is skipped
 *   <tr><td>Request size during the handshake
 *       <td>16 KiB
 *       <td>
 *       <td>Protocol error; closed
 *   <tr><td>Connections
 *       <td>
 *       <td>2,048, or fewer under a low {@code ulimit -n}: 384 with 1,024 descriptors
 *       <td>{@code Overloaded}; closed
 *   <tr><td>Requests in flight
 *       <td>8,192
 *       <td>32,768, or fewer under load (docs/overload.md)
 *       <td>Bulk writes wait (docs/overload.md); otherwise {@code Overloaded}
 *   <tr><td>Request bytes in flight
 *       <td>Half of the node's, at least 16 MiB
 *       <td>1/6 of the direct memory, from 16 to 256 MiB
 *       <td>{@code Overloaded}
 *   <tr><td>Results of running reads, and unsent responses
 *       <td>About 2 MiB
 *       <td>
 *       <td>Further reads wait, or get {@code Overloaded} on a crowded node
 *   <tr><td>Unsent response bytes
 *       <td>At most half of the node's
 *       <td>1/3 of the direct memory
 *       <td>A read waits. A large result of a read or a failed condition is replaced with {@code Overloaded}.
 *       Connections with little unsent have a reserve, and beyond it those that have read nothing for 5 s are closed
 *   <tr><td>Incomplete segments of version 5
 *       <td>
 *       <td>As the request bytes
 *       <td>The connection with the oldest one is closed
 *   <tr><td>Logins waiting for a password check
 *       <td>
 *       <td>64
 *       <td>One of the most frequent address and role is closed without a response
 *   <tr><td>Time for TLS, {@code STARTUP} and login
 *       <td>10 s
 *       <td>
 *       <td>Closed
 *   <tr><td>Time with a frame unfinished, or responses unread
 *       <td>30 to 60 s
 *       <td>
 *       <td>Closed
 * </table>
 *
 * <p>While a client does not read its responses, the node reads no further requests from that connection. An idle
 * connection stays open. A node that is stopping finishes the requests in flight for up to 2 s.
 */
@NullMarked
package io.rangeview.protocol;

import org.jspecify.annotations.NullMarked;
