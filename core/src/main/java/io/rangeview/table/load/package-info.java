/**
 * Bulk loads, which fill staged tables past the Raft log. See journal/design/bulk-restore.md.
 *
 * <p>Each replica reads the same rows from a backup, and writes them to table files ({@code RowIngester}). It then durably records their
 * digests ({@code StoredLoads}). Once a majority has equal digests, one log entry, the {@link io.rangeview.table.command.TableSeal}, adds those
 * to the range's state. Until then the table is <em>unsealed</em>.
 *
 * <p>Invariants, each with the class that enforces it:
 *
 * <ol>
 *   <li>No row counts before its seal: scrubs, snapshots and backups skip unsealed tables ({@code RangeState#listDigestedTableIds}).
 *   <li>A replica applies a seal only if it has stored those rows. Any other takes a full snapshot ({@code StoredLoads#checkSeal}).
 *   <li>A seal is skipped only if all replicas have failed at it. Until then, those without its rows wait ({@code ApplyFailures}).
 *   <li>No load writes after a load of the same tables has finished, and so none after their seal ({@code ReplicaLoads}).
 *   <li>No incremental snapshot and no archive spans a seal, because the change log does not name its rows ({@code SnapshotChunker},
 *       {@code RowRestorer}). An incremental backup finds them by the digests.
 *   <li>The rows of a dropped table are deleted, also if their write ends after the drop, or a crash follows it ({@code StoredLoads}).
 * </ol>
 */
@NullMarked
package io.rangeview.table.load;

import org.jspecify.annotations.NullMarked;
