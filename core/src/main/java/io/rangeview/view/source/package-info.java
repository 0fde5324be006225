/**
 * The base replica's side of a feed: live frames, catch-up, rebuild tasks and proofs.
 *
 * <p>A view node has one feed for each view and base range, for all view ranges that it holds. It prefers the replica
 * in its own slot as the source. All feeds between two shards share one stream, which has the message numbers, the
 * credit and the proof.
 *
 * <table>
 *   <caption>The subscriber is</caption>
 *   <tr><th>The subscriber is<th>The source sends
 *   <tr><td>Current
 *       <td>Live frames: a delete for the old key, the row for the new key, and large cells only if they are new to
 *       that key
 *   <tr><td>Behind
 *       <td>Catch-up: for each row that the change log names, its state in a current snapshot
 *   <tr><td>New, drifted, or older than every change log
 *       <td>A copy of the base range's view rows, in key order, and then catch-up
 * </table>
 *
 * <p>A catch-up merges the change log from the cursor to its end before it sends a row. So each changed row is sent
 * once, with one delete of the key that the subscriber holds, and with only those large cells that live frames would
 * have carried. It therefore costs no more than following the log live, or than a copy (I17). An incremental base
 * snapshot merges likewise. Each works in rounds if its keys exceed its memory. A source serves the catch-up that is
 * least behind first, so its feeds become live one by one even under saturation. A node sends only a few oversized
 * chunks at a time, because a chunk can hold one very large row ({@code OversizedChunkPermits}). The subscriber
 * presents the delta chain that it last saw. If the majority's differs, it was fed by a replica that had drifted, and
 * it rebuilds those segments.
 *
 * <p>A stream has a live lane and a bulk lane, so copies and catch-ups delay no live row. A source sends only what the
 * subscriber has given credit for, and queues the rest. A subscriber therefore never discards a frame. Only when one
 * subscriber's queue exceeds its memory does the source end live feeds, which join again and catch up.
 *
 * <table>
 *   <caption>Event</caption>
 *   <tr><th>Event<th>What moves
 *   <tr><td>A message is lost
 *       <td>All feeds of the stream join a new stream to the same source
 *   <tr><td>The source is unreachable or slow, or stops giving proofs
 *       <td>All its feeds go to the next slot, with one message for each new source
 *   <tr><td>One range gets no timely proof, or a catch-up stalls
 *       <td>That feed goes to the next slot. While other nodes lag too, the delay is not the source's alone, so a live
 *       feed stays until its proof is nearly too old
 *   <tr><td>The paired source has stayed healthy for some seconds
 *       <td>Its feeds return
 *   <tr><td>The subscriber has just returned
 *       <td>None. Its feeds wait for the source in their own rack or site, because the others serve all clients
 * </table>
 *
 * <p>Sources keep the deltas of the last seconds, and periodically advance the cursors of feeds without deltas. So a
 * feed that changes its source continues with live frames.
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>I5. A live frame applies only where it starts: at the cursor, which equals the high-water mark
 *       ({@code SegmentGroup}).
 *   <li>I6. A segment takes no data read below its high-water mark ({@code SegmentGroup}, {@code RangeSource}).
 *   <li>I7. View rows and their segment's position are stored atomically ({@code ViewWriter}, {@code PositionPage}).
 *   <li>I12. A shard's periodic feed messages grow with the number of nodes, not of ranges, besides one cursor for each
 *       changed base range ({@code SubscriptionManager}, {@code ProofRounds}).
 *   <li>I13. A stream's proof covers a feed only if all earlier live events of the stream are stored, the feed is live,
 *       and the proof does not except it ({@code IncomingStream}, {@code StreamReceiver}, {@code ProofRounds}).
 *   <li>I17. Catching up on a span of the log costs no more than following it live, or than a fresh copy
 *       ({@code PendingRows}, {@code SnapshotChunker}).
 * </ul>
 */
@NullMarked
package io.rangeview.view.source;

import org.jspecify.annotations.NullMarked;
