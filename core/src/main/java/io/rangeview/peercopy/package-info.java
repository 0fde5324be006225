/**
 * The copy of view ranges from peers to a new replica, and its promotion.
 *
 * <p>A new view replica copies its rows from the range's other replicas, so a restore reads the dead node's share and
 * not the whole base table.
 *
 * <ol>
 *   <li>The new replica adds the view range to its feeds, and keeps the live rows that arrive for it in memory.
 *   <li>Two peers bring their cursors up to date, and each open a snapshot and hash its rows per segment. Where their
 *       cursors differ, the base range's change log supplies the digest delta between them. No base row is read.
 *   <li>One peer sends the segments on which both agree, in parts, on several streams. A part has its rows in key order
 *       and then its values in file order. The receiver checks it against the hashes of step 2, and writes it as a
 *       table file and a blob file, past the pages ({@code PartWriter}, {@code BulkWriter}). The checkpoint lists the
 *       missing keys, and a restart deletes any rows there. A copy that resumes from another snapshot keeps each
 *       segment's lowest cursor and highest high-water mark.
 *   <li>The staged rows are written over the copy, and its segments continue with the feeds that the node already has.
 *       Those on which the peers differ are rebuilt from the base, by both peers too. Step 3 starts only once both have
 *       stored that.
 * </ol>
 *
 * <p>A segment catches up by itself instead if the node restarted during the copy, if its feed needed a catch-up, or if
 * the shard staged more than its memory account allows.
 *
 * <p>While a peer is down, the copy keeps its rows and waits, until a timeout or until that peer has left the cluster.
 * It then copies the other peer alone, and starts a repair that compares the copy with the base ({@code PeerSelector}).
 * The whole range is rebuilt from the base only if no peer delivers rows, if the view's first build is unfinished, or
 * if a cluster of up to three nodes adds the second replica. Drift that both peers share is copied, and found by the
 * next repair.
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I15. Rows staged during a peer copy are applied only if they span all of its snapshots, and then in one write
 *       with their segment's position ({@code StagingArea}).
 * </ul>
 */
@NullMarked
package io.rangeview.peercopy;

import org.jspecify.annotations.NullMarked;
