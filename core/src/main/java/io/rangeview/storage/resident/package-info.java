/**
 * The memory layer of a store: its unflushed writes and its cache in one structure, above a {@link io.rangeview.storage.DiskTier}. It
 * starts no thread. See journal/design/resident-store.md.
 *
 * <p>Each family is a {@code LeafTree} of sorted pages. A record is a value or a deletion, with an epoch. It is dirty while that epoch
 * follows the last checkpoint's, so a checkpoint changes no record. A writer latches one leaf at a time. A reader takes no latch: it copies,
 * and then validates the leaf's version. A key without a resident version is read from the tier, unless a gap flag or a range deletion
 * states that it has no value.
 *
 * <p>All records are in the pages of one {@code PagePool}: large values in {@code OverflowPages}, and the overwritten versions that snapshots
 * see in a {@code VersionLog}. The heap has only the leaves' bounds and their directory. {@code SlotHints} usually spare a key its search.
 *
 * <p>Invariants, each with the class that enforces it:
 *
 * <ol>
 *   <li>A snapshot or checkpoint sees each batch whole or not at all ({@code Epochs}).
 *   <li>A version stays in memory while any reader sees it and that reader's tier lacks it ({@code StoreState}, {@code VersionLog},
 *       {@code Evictor}).
 *   <li>A load is installed only if its tier has all that may have been evicted, and never replaces a record ({@code LoadInstaller}).
 *   <li>An eviction clears the gap flag that would otherwise cover the evicted key ({@code Evictor}).
 *   <li>Nothing cached is used for keys that the tier gets without a checkpoint, until it has been discarded ({@code Bypasses}).
 *   <li>A deferred row is hidden until its checkpoint, and durable with that checkpoint's other records ({@code DeferredRows}).
 *   <li>A snapshot that is not caching reads from its tier all that the tier has, so that scrubs and copies find damaged files ({@code
 *       ReadView}).
 *   <li>A hint is only a guess: its user compares the key, or the leaf's bounds, under the leaf's stamp or latch ({@code GroupSearch},
 *       {@code RecordFinder}).
 * </ol>
 */
@NullMarked
package io.rangeview.storage.resident;

import org.jspecify.annotations.NullMarked;
