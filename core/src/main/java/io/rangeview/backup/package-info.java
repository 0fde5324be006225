/**
 * The backup and restore jobs. The metadata leader drives them, and gives each range's task to a node.
 *
 * <p>The metadata leader drives a backup or restore (docs/backup.md), with one task for each range, and its successor
 * continues from the finished ranges. A backup first copies each range at a time of its own. It then opens a snapshot
 * of every range while no logged batch is unfinished ({@code BackupCut}), and adds what has changed. It takes the
 * schema from after those snapshots, which fits them all because ids are never reused. A restore checks the files,
 * fills hidden tables ({@code StagedTables}), if possible past the Raft logs ({@code BulkLoad}), and gives those their
 * names and views in one schema change.
 *
 * <p>While a continuous backup runs, apply appends each new row version to an image log, and the metadata leader copies
 * those logs to the location in rounds ({@code Archiver}). A restore to a time takes each range's entries up to that
 * time, the remaining parts of their transactions, and what those follow in the same rows ({@code RestoreSource}). It
 * sorts them into further layers of the preceding backup, whose digests must add up. A dropped or truncated table stays
 * in the schema as a {@code Removal}, so its rows are replicated like any others until it is released.
 *
 * <h2>Limits</h2>
 *
 * <p>A backup needs a majority of every range, and waits for one. It delays logged batches for up to a second while it
 * opens its snapshots. If the running batches need longer, later attempts delay them for up to 8 s. After 40 such
 * attempts the backup fails. Schema statements do not delay it.
 *
 * <p>Every few minutes the archive job checks that the files of a series and the row files of its backup still exist.
 * If one is lost, it takes a backup, and {@code backup --list} shows a gap from that file until it is put back. For
 * earlier role files, or without the job, only {@code restore --verify-only} finds that. The cluster also keeps the
 * last 4,096 unarchived changes of roles. A time before those can be restored only with {@code --table}. If roles
 * change while the metadata leader has no cluster time (docs/operations.md), the same holds between the adjacent
 * changes of the metadata, such as two rounds.
 *
 * <p>An existing user type must start with the backup's fields. If one was renamed since, give it its old name for the
 * restore. It may have more fields only where {@code ALTER TYPE} could add them, so not in a partition key.
 * {@code recover-range} fails a restore that has begun to load rows.
 *
 * <ul>
 *   <li>A restored time has no write that was sent later. The exception is one within 250 ms that a batch in flight at
 *       TIME follows in its partition, so choose a second before a mistake. A schema change of those 250 ms is included
 *       only if such a batch needs it, or its rows have a type that gets a field.
 * </ul>
 *
 * <p>A time outside the archive is refused, and the error names the restorable intervals. A time is also refused if it
 * cannot be exact, because a batch in flight depends on a later batch, or has lost a table to an early release. A time
 * before the upgrade from 0.4.0 was finalized can instead have half of such a batch. For a time in the last seconds,
 * the command waits until the cluster's archive has reached it. If the latest time cannot be exact, the command steps
 * back by whole seconds, and says so.
 *
 * <p>The nodes sort the changes since the preceding backup in {@code scratch/} of their data directories, at most four
 * ranges at a time each, and then load each row once.
 *
 * <h2>Undrop</h2>
 *
 * <p>It overwrites no row: {@code --keyspace} replaces no table, and {@code --table} only an empty one with the same
 * columns, whose options and views it keeps. If a client writes to that table during the command, {@code undrop} moves
 * those rows to a table {@code displaced_N}, and says so. TTLs go on expiring while rows are retained. A drop revokes
 * the permissions on its table or keyspace, so grant those again. The rows get the current fields of their user types.
 * A type {@code T} that no longer fits them, such as one with a new field in a partition key, or a new one of that name
 * with other fields, comes back as {@code T_old}. A change stream (docs/changes.md) starts anew.
 *
 * <p>A release does not erase the rows from the disks: the change log and large cells stay longer (docs/operations.md).
 * The release of a truncated table with a stream waits until every range shows that truncation in the stream.
 * {@code --release} is refused if that takes longer than a request may.
 */
@NullMarked
package io.rangeview.backup;

import org.jspecify.annotations.NullMarked;
