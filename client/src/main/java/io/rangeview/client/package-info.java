/**
 * Keeps the order of an application's writes where no server can, because the requests of two different programs are equal.
 *
 * <ul>
 *   <li>{@link io.rangeview.client.StableTimestamps} is active once this jar is on the class path. A retry then cannot
 *       replace a later write.
 *   <li>{@link io.rangeview.client.OrderedSession} wraps a session, and sends the writes of a partition one at a time.
 * </ul>
 *
 * <h2>Ordered sessions</h2>
 *
 * <table>
 *   <caption>Statement</caption>
 *   <tr><th>Statement<th>Waits for the earlier writes to
 *   <tr><td>A write or batch whose partition keys are markers or literals, with {@code =} or {@code IN (...)}
 *       <td>Its partitions
 *   <tr><td>{@code INSERT JSON}, {@code TRUNCATE}, {@code IN ?}; a key that is an expression, contains a set or map, or
 *       is a timestamp, time, address or fraction literal
 *       <td>Its table, and later writes to the table wait for it
 *   <tr><td>A schema or role statement, {@code USE}
 *       <td>All tables. Later writes do not wait for it
 *   <tr><td>{@code SELECT}
 *       <td>Nothing
 * </table>
 *
 * <p>Without the driver's schema metadata, only a prepared statement with one marker for each key column is known to
 * write one partition.
 *
 * <ul>
 *   <li>A failed write does not stop the later ones. After a timeout its outcome is unknown, but it cannot take effect
 *       after its successor. Among schema statements, that holds for {@code TRUNCATE}, {@code DROP TABLE},
 *       {@code DROP KEYSPACE} and {@code ALTER TABLE}. After such a timeout, writes to that table or keyspace need the
 *       metadata group until one of them succeeds.
 *   <li>The request timeout starts when a write is sent. Once a partition's writes have only failed for 10 s, those
 *       that waited that long fail with a {@code DriverTimeoutException}, unsent.
 *   <li>At most 65,536 writes wait, or the second argument of {@code wrapSession}. A further one fails with a
 *       {@code RequestThrottlingException}.
 *   <li>Cancelling a future withdraws a write that still waits. {@code close()} finishes the waiting writes.
 * </ul>
 */
@NullMarked
package io.rangeview.client;

import org.jspecify.annotations.NullMarked;
