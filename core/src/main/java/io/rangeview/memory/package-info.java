/**
 * The tree of accounts that bounds the heap of requests, replication and maintenance.
 *
 * <p>Separate limits either add up to more than the heap, or refuse work while most of it is free. So each node has one
 * tree of accounts ({@code MemoryAccounts}), and {@code MemoryUse} lists every leaf with its guarantee and maximum. An
 * account borrows beyond its guarantee in blocks, so a small request writes only a counter of its own shard. Caches
 * stop borrowing first, then work that can wait, and last work that would be refused.
 *
 * <p>Work that is alone in its account may exceed the limit, so Raft, apply and feeds progress whatever clients hold. A
 * read does so only while the node has room, or no other large entry or read runs
 * ({@code MemoryAccounts.allowsOverdraft}). Those wait for no request, so waits form no cycle. Another node sends a
 * result above 4 MiB only after the coordinator has reserved it ({@code ReplyReservations}). Bytes that cannot be
 * refused, such as a committed entry's, are counted beyond the limit, and stop other accounts from borrowing. The sum
 * can thus exceed the root briefly.
 *
 * <p>A record of an image log can have twice the size of a row. Its readers get its size from the store first, and
 * reserve it or read only its start ({@code ImageLog}). The store holds up the writer of an oversized write until
 * RocksDB has it.
 *
 * <p>Three kinds of memory are outside the tree. Socket buffers and the stores have their own budgets
 * (docs/configuration.md), and file copies a few direct buffers ({@code BufferPool}). {@code ApplyBudget} and
 * {@code IntentTable} decide replicated outcomes, so their limits cannot depend on one node. Metadata, traces,
 * {@code MoveHistory} and small requests have fixed limits, in the part of the heap that the root leaves free.
 *
 * <h2>Shares</h2>
 *
 * <p>Requests, replication and maintenance share the <em>accounted heap</em>: a little over half of the heap, or 121
 * MiB with {@code memory} 512m and 244 MiB with 1g. Each kind of work has an account. An account always has its
 * guarantee, and borrows what is free up to its maximum. So large requests are refused sooner while other work fills
 * the node, and clients cannot take the memory that replication needs.
 *
 * <table>
 *   <caption>Group</caption>
 *   <tr><th>Group<th>Guarantee<th>Holds<th>At the limit
 *   <tr><td>{@code replication}
 *       <td>26%
 *       <td>Log entries, apply tasks, view deltas and frames
 *       <td>Caches shrink, apply runs fewer tasks, and a slow view replica catches up later
 *   <tr><td>{@code reads}
 *       <td>16%
 *       <td>Unfinished reads, their results, and prepared statements
 *       <td>Pages end early; large reads wait up to 1.5 s, or get {@code Overloaded}
 *   <tr><td>{@code writes}
 *       <td>10%
 *       <td>Unfinished writes and batches
 *       <td>Large statements wait up to 1.5 s, and delay their connection's later writes; writes get {@code Overloaded}
 *   <tr><td>{@code maintenance}
 *       <td>6%
 *       <td>Catch-ups, copies between nodes, and backup readers
 *       <td>They slow down
 * </table>
 *
 * <p>A request within the fixed limits runs if it is alone in its account, even beyond the account's limit. Where
 * several such requests would not fit the heap, a write goes first, and reads take turns or get {@code Overloaded}.
 */
@NullMarked
package io.rangeview.memory;

import org.jspecify.annotations.NullMarked;
