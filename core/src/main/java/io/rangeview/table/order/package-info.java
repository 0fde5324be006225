/**
 * Decides whether a write repeats an earlier one, or was overtaken by a later one of its client.
 *
 * <h2>The rules that clients see</h2>
 *
 * <p>A client is a driver instance that sends a {@code CLIENT_ID}, or else an IP address. A write beats a lower
 * timestamp. If it meets a higher one:
 *
 * <table>
 *   <caption>Timestamp of the write</caption>
 *   <tr><th>Timestamp of the write<th>Outcome
 *   <tr><td>None
 *       <td>It wins
 *   <tr><td>{@code USING TIMESTAMP}
 *       <td>It loses. As in Cassandra, a tie goes to a deletion, then to the later expiry, then to the lower TTL, then
 *       to the greater value
 *   <tr><td>From another client, at most 2 s behind the cluster time
 *       <td>It wins
 *   <tr><td>From another client, further behind
 *       <td>{@code Invalid}, in all partitions of the statement. Correct the client's clock
 *   <tr><td>From the same client, which issued it before the stored write
 *       <td>It loses
 *   <tr><td>From the same client, whose clock went back; or from a slower clock behind the same address
 *       <td>{@code Invalid}. Retry
 * </table>
 *
 * <p>Without the client jar, a node tells the last two cases apart by the write's delay. It allows 100 ms, or 2 s on a
 * connection that pipelines. A write that is delayed further gets {@code Invalid}, and the row keeps the later value. A
 * smaller step (docs/guarantees.md) of a custom timestamp generator passes for a delay.
 *
 * <p>A write that wins stores its own timestamp, which {@code WRITETIME} returns. A conditional write stores the
 * cluster time.
 *
 * <h2>Late writes</h2>
 *
 * <p>A write is late if it reaches the log after a later write of its client to one of its rows, or after its own
 * retry. Threads that share a session are one client.
 *
 * <table>
 *   <caption>Late write</caption>
 *   <tr><th>Late write<th>Outcome
 *   <tr><td>To one partition
 *       <td>It sets only the cells that nobody has written since. It is refused if a condition has read them meanwhile,
 *       or if their order is not known
 *   <tr><td>With conditions
 *       <td>It is tested on arrival. If they hold, it is refused after a later write without conditions to a cell that
 *       it sets or tests, unless its driver has no client id, as that of Python. With the client jar, a later
 *       conditional write counts too, and the write succeeds without effect if that one has replaced all its cells and
 *       changed nothing that it tests
 *   <tr><td>A logged batch
 *       <td>It sets the cells that its client has not written since. It is refused if another client, or any write or
 *       batch with a condition, has set or tested its cells since its issue, or those of its client's earlier batches
 *       on its rows. Partitions in which its client has overwritten all its cells do not count, except for conditions.
 *       A delete of over 512 rows is also refused if it is late by 2,048 rows of its range
 * </table>
 *
 * <p>For a logged batch, a collection is one cell, except that writes to distinct elements of a map or set do not
 * conflict if all of these hold:
 *
 * <ul>
 *   <li>Each write names at most 16 elements in the partition, and neither has {@code USING TIMESTAMP}.
 *   <li>They have no key in common, even in different columns or rows of the partition.
 *   <li>At most one of them edits a list in the partition.
 * </ul>
 *
 * <p>The issue time is known within about a round trip between the nodes. While a node is down or has just started, and
 * for a few seconds after a node's removal, more late writes are refused, because it is taken to be 2 s before the
 * write's timestamp.
 *
 * <p>The refusal is {@code Invalid}, or {@code WriteTimeout} if another attempt may be applied, as with gocql
 * (docs/drivers.md). Read the row before you repeat the write. A client alone, without conditions, is refused only for
 * such a delete.
 *
 * <p>An attempt that may have been sent before a {@code TRUNCATE} or drop is applied only if its client still awaits it
 * (docs/drivers.md), so a retried write does not bring rows back.
 *
 * <h2>Lists</h2>
 *
 * <p>One client's pipelined appends, prepends, assignments and removals take effect in its order. Until the earlier of
 * two appends arrives, a read shows only the later: {@code [b]}, then {@code [a, b]}. Await a write by index, and the
 * writes to that list before it. Otherwise the earlier of two writes is refused if it arrives last and their order
 * decides which element an index names. Without the client jar, it is also {@code Invalid} if it is delayed by more
 * than a node allows.
 *
 * <p>A write that arrives after its client's next one inserts no value that another client has removed in between. The
 * retry of an assignment does not undo another client's edit. It gets {@code WriteTimeout} instead.
 *
 * <h2>Copied cells</h2>
 *
 * <p>{@code import --keep-writetime} and {@code compare --fix} send each row as one {@code MERGE} statement, whose
 * operand is private to them. Another copy tool can mark an {@code INSERT} or {@code UPDATE} with
 * {@code USING TIMESTAMP micros AND READTIME micros}, where the second time is that of its read. The write then has the
 * rules of an imported row (docs/import-export.md):
 *
 * <ul>
 *   <li>It also loses to whatever was written after that read, and extends no expiry of an equal value with its
 *       timestamp.
 *   <li>It adds no list element that is stored with the same value and timestamp, or was removed after an earlier copy.
 *       Nor does the original write add a copied element again, if its timestamp is within a day of the cluster time.
 *   <li>A list remembers 10,000 such elements for 10 days. If it loses an element beyond that limit, a copy that would
 *       add one is {@code Invalid} until the list is assigned or deleted, or for 10 days.
 * </ul>
 *
 * <h2>Large deletes</h2>
 *
 * <p>A delete of more than 512 rows takes several steps, and finishes even if its client gets {@code WriteTimeout}.
 * That holds for each partition that was sent: a statement sends 128 at a time, and no more after a failure. Base table
 * reads and conditions see all of it from the first step on, and views follow the steps.
 *
 * <ul>
 *   <li>Meanwhile, a write to one of its rows gets {@code Overloaded} if the delete would remove it, or if it names a
 *       list index. Retry it.
 *   <li>If only a later step meets a value that would have made the delete {@code Invalid}, it keeps that value, and
 *       the delete ends in {@code WriteTimeout}. Repeat it. In a logged batch, it removes the value.
 * </ul>
 */
@NullMarked
package io.rangeview.table.order;

import org.jspecify.annotations.NullMarked;
