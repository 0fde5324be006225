/**
 * Segment digests: what the rows of a segment should hash to at a given log index.
 *
 * <ol>
 *   <li>A base scrub computes the digests of one base range's segments. {@link ReplicaDigests} then keeps them current
 *       from the applied batches, and keeps the latest changes, so that it can state them at any recent index.
 *   <li>A view replica asks for all its segments at once. {@link DigestClient} sends one message to each source node, and
 *       asks the other replicas for whatever is missing.
 *   <li>{@link DigestServer} answers only up to the index at which its delta chain has matched another replica's. It reads
 *       the disk only for an index that is older than the changes in memory, through {@link ChangeLogReader}.
 * </ol>
 */
@NullMarked
package io.rangeview.repair.digest;

import org.jspecify.annotations.NullMarked;
