/**
 * Finds and fixes drift, and runs this node's part of jobs.
 *
 * <ol>
 *   <li>Base replicas compare delta chains after every batch ({@code DriftDetector}). One match lets a replica serve.
 *       Among five replicas, or once a voter contradicts it, only a majority does. A replica that differs from a
 *       majority stops serving and replaces its rows with a snapshot. It keeps its Raft log and its vote meanwhile. If
 *       none arrives, it checks its rows against their digests, and serves the intact tables again ({@code SelfCheck}).
 *       An entry that all replicas fail to apply has no effect ({@code ApplyFailures}). Replicas that differ while no
 *       majority decides each audit themselves: the rows must match their digests, and every write since the last match
 *       of a majority must have changed a row, unless it changed none on the other either. One that passes replaces one
 *       that fails. An unconfirmed snapshot source makes the same checks.
 *   <li>A base scrub hashes a replica's stored rows and compares them with the digests that apply has maintained. It
 *       also computes the digest of each segment. Until the repair ends, the replica keeps those current in memory,
 *       with their latest deltas, so it can state them at any recent index. For an older one it reads the change log.
 *   <li>A view scrub opens a snapshot, and asks for the digests at its segments' cursors, in one message to each paired
 *       node. It then hashes the stored rows per segment and compares the sums. So the comparison is exact under write
 *       load. Small view ranges share a snapshot and its messages.
 *   <li>Only the segments that differ are rebuilt, and then scanned again.
 * </ol>
 *
 * <p>The cluster repairs everything once a day, at the lowest priority of the maintenance budget. In an operator's
 * repair, a node starts its view scrubs once each base range has one scrubbed replica. It repeats them if a later base
 * scrub finds drift, or a replica has moved.
 *
 * <p>A read that meets a damaged view row goes to another replica, and the view range is replaced by a peer copy. A
 * scrub that meets one rebuilds only its segment. A damaged value in a blob file counts as such a row. A damaged table
 * file is removed during a restart, with the view ranges that it holds ({@code ViewStoreSalvage}).
 *
 * <p>A replica that drifted may have fed wrong rows to the views. Only a scan of every view row could tell, so the
 * cluster rebuilds that base range's segments instead, one slot at a time. That reads the base range once for each
 * slot, and no view row. It takes no slot out while any view replica is down or incomplete. A replica checks its rows
 * before a full snapshot replaces them ({@code OldRowCheck}), and relays a slow report of drift to its peers
 * ({@code DriftReporter}).
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I10. Repair finishes a range only after a scan of stored rows has matched and is flushed
 *       ({@code ViewRepairPhase}, {@code RepairWorker}).
 * </ul>
 */
@NullMarked
package io.rangeview.repair;

import org.jspecify.annotations.NullMarked;
