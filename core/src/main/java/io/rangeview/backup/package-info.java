/**
 * The backup and restore jobs. The metadata leader drives them, and gives each range's task to a node.
 *
 * <p>The metadata leader drives a backup or restore (docs/backup.md), with one task for each range, and its successor
 * continues from the finished ranges. A backup first copies each range at a time of its own. It then opens a snapshot
 * of every range while no logged batch is unfinished ({@code BackupCut}), and adds what has changed. It takes the
 * schema from after those snapshots, which fits them all because ids are never reused. A restore checks the files,
 * sends the rows through the Raft logs into hidden tables ({@code StagedTables}), and gives those their names and views
 * in one schema change.
 *
 * <p>While a continuous backup runs, apply appends each new row version to an image log, and the metadata leader copies
 * those logs to the location in rounds ({@code Archiver}). A restore to a time takes each range's entries up to that
 * time, the remaining parts of their transactions, and what those follow in the same rows ({@code RestoreSource}). It
 * sorts them into further layers of the preceding backup, whose digests must add up. A dropped or truncated table stays
 * in the schema as a {@code Removal}, so its rows are replicated like any others until it is released.
 */
@NullMarked
package io.rangeview.backup;

import org.jspecify.annotations.NullMarked;
