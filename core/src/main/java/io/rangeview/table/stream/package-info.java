/**
 * The change stream of a table: the images that apply records for it, and the changes that a replica derives from them. See
 * journal/design/change-stream.md.
 *
 * <p>An image holds a large value only if its change writes or removes it. A reader finds any other in the current row or, through the
 * <i>removal log</i>, in the later image that removed it.
 *
 * <p>The change log has no values, and the Raft log has commands. So a table with a stream (docs/changes.md) gets an
 * <em>image log</em> in each range, which apply appends to in the same write as the rows ({@code StreamRecorder}). It
 * is stored and copied like the change log, and a cursor names a log index, so any replica continues it. A replica
 * serves only up to an index at which its delta chain has matched, because the chain covers the old and the new row
 * ({@code ChangeReader}). Each record names its predecessor, so replicas can trim independently, and a gap is always
 * detected ({@code ImageLog}).
 *
 * <p>An update does not store an unchanged large value again. A reader takes it from the current row, or from the later
 * change that removed it ({@code LargeValueResolver}).
 */
@NullMarked
package io.rangeview.table.stream;

import org.jspecify.annotations.NullMarked;
