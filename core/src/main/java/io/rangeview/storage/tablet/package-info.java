/**
 * A {@link io.rangeview.storage.DiskTier} that keeps rows in one sorted level of its own files, so that a row takes one read and a page
 * waits for the disk once. Its classes start no thread. See journal/design/tablets.md.
 *
 * <p>An <em>extent</em> is an immutable sequence of sorted records, in checksummed blocks. Its block index and Bloom filter are cached on the heap.
 * Values are compressed once, when they enter the store.
 * A <em>tablet</em> is a key interval with a main extent, and a few delta extents of later changes. The tablets cover all keys.
 *
 * <p>A checkpoint or a bulk write adds a <em>run</em>: its range deletions, and its rows in extents, the <em>segments</em>. Runs are numbered,
 * and a tablet has the number of the last run that it includes. A read takes the runs above that number, newest first, and then the tablet.
 * The merger moves through the tablets in key order and brings each up to date, so the runs shrink. It <em>adopts</em> a large segment as a
 * main extent if nothing else has its keys.
 *
 * <p>A <em>commit</em> syncs the new extents, and then stores the changed descriptors of tablets and runs in the wrapped tier, atomically with a
 * checkpoint's other families. All bytes that no descriptor names are free space, so a restart only reads the descriptors and what they name.
 *
 * <p>Invariants, each with the class that enforces it:
 *
 * <ol>
 *   <li>An extent is synced before a commit names it ({@code TabletCommitter}).
 *   <li>An extent is reused only after the commit that removes it, and after the last snapshot that can read it ({@code TabletVersions}).
 *   <li>A part of a run stays until all tablets that it overlaps include that run, and no read applies it to such a tablet ({@code TabletSet}).
 *   <li>A merged tablet has the number of the last run that its merge has read. A delta extent keeps its deletions, and only a merge of the main
 *       extent includes a range deletion ({@code TabletRewrite}).
 *   <li>A block's checksum includes its extent's random id and its offset, so a lost or misdirected write is an error ({@code ExtentLocation}).
 *   <li>Only a merge removes a segment that may be adopted ({@code RunWriter}).
 *   <li>Reads and merges open no block that a newer range deletion covers, so that a salvage can hide damage ({@code LayeredCursor}).
 *   <li>Each commit stores all codes that its values use ({@code ValueCodes}).
 * </ol>
 */
@NullMarked
package io.rangeview.storage.tablet;

import org.jspecify.annotations.NullMarked;
