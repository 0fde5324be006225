/**
 * The chunked, flow-controlled transfer that carries base snapshots and peer copies.
 *
 * <p>Base snapshots and peer copies use one transfer ({@code transport.transfer}): numbered chunks, as bulk traffic on
 * the maintenance budget. The source keeps the chunks that are not stored yet, and sends them again after a lost chunk
 * or connection. A new or drifted base replica copies the files of a range store, and installs them once their blocks,
 * cells and digests have passed a scrub ({@code FileSnapshotWriter}). It keeps whole files for another attempt at the
 * same source. Any other snapshot has rows, and a new replica then stores its progress with each chunk. After a restart
 * of either side it asks any replica for the remaining rows and for those that the change log names since, and checks
 * the result against the range's digests. A new replica's transfer also resumes at the other peer if its source is much
 * slower ({@code SourceMonitor}). If only one source has been measured, one peer copy tries the other.
 */
@NullMarked
package io.rangeview.transport.transfer;

import org.jspecify.annotations.NullMarked;
