/**
 * Plans and executes the statements that change the schema.
 *
 * <h2>Schema changes beside other requests</h2>
 *
 * <p>A schema or role statement takes effect at most once for each driver timestamp, and a late attempt
 * (docs/drivers.md) does not undo a later statement of its client on that object. Statements that add different
 * columns, fields or grants do not stop each other, and a {@code TRUNCATE} succeeds if another one has committed while
 * it ran.
 *
 * <p>Reads and writes that run during a change are planned again with the new schema, or are {@code Unavailable}. A
 * write to several partitions that the change interrupts gets {@code WriteTimeout}, unless it is a logged batch. A view
 * read follows the change within {@code max_staleness}, and at {@code SERIAL} at once.
 *
 * <p>A dropped column is unreadable at once, and its cells are removed in the background. Until then, a row in which it
 * was the only value, and which no {@code INSERT} created, is returned with nulls.
 *
 * <h2>Views</h2>
 *
 * <ul>
 *   <li>A write that gives a view's key column more than 65,535 bytes is refused. If a row held such a value before the
 *       view was created, a read of the view that reaches that row's position is {@code Invalid}, and names the row.
 *       Other reads are answered. The refusals end when the value is shortened, deleted or expired.
 *       {@code rangeview status} ({@code omitted_rows} in JSON) lists such rows by primary key, up to 100 for each view
 *       and shard, once a background scan has found them.
 *   <li>Lowering a {@code max_staleness} waits for all nodes, also by {@code DROP} and {@code CREATE}, or a restore. So
 *       does a table that takes the name of a dropped view whose bound was above {@code 8s}. While one is unreachable,
 *       or was just removed in its absence, the change is committed but gets {@code WriteTimeout}, until the former
 *       bound has elapsed.
 *   <li>A paged read that began before a swap ends in its old view. It is {@code Invalid} if that view is dropped or
 *       renamed twice, or if the two give it different columns, as {@code SELECT *} can. It needs {@code SELECT} on
 *       that view under its new name.
 * </ul>
 *
 * <h2>Replication options and references</h2>
 *
 * <p>The cluster keeps three fsynced copies of all data, or five (docs/operations.md), but at most one on each node.
 * Any replication class is accepted, with or without a factor. The option has no effect: other factors or sites
 * (docs/sites.md) than the cluster's get a warning, and {@code DESCRIBE} and {@code system_schema.keyspaces} show the
 * replication that is in effect. {@code durable_writes = false} has no effect either, and gets a warning.
 *
 * <table>
 *   <caption>Comparison</caption>
 *   <tr><th><th>{@code 'reference'}<th>{@code 'copy'}
 *   <tr><td>The view stores, and each change of its key writes
 *       <td>13 bytes
 *       <td>The value, unless a view on that node already holds it
 *   <tr><td>A read of the value needs
 *       <td>Also a replica of its base range; a majority if the value has just changed
 *       <td>Only the view
 *   <tr><td>The value has changed, and the view lags
 *       <td>The read returns the whole newer row at its new position, or omits it if it no longer matches. Other rows
 *       may be older
 *       <td>The read returns the older row
 * </table>
 *
 * <p>Use references for values that seldom change. While the view lags behind a write that changes one, a read that
 * selects it can show a part of that write's batch.
 */
@NullMarked
package io.rangeview.query.ddl;

import org.jspecify.annotations.NullMarked;
