package io.rangeview.cluster.job;

import org.jspecify.annotations.Nullable;

/**
 * What a {@code BACKUP} job writes, or a {@code RESTORE} job reads.
 *
 * @param location a directory or an {@code s3://} URL, which holds no credentials
 * @param backupName the backup at that location
 * @param table {@code keyspace.table} in the backup; null restores all keyspaces and roles
 * @param targetTable the name that {@code table} gets; null keeps its name
 * @param skipsViews whether a restore leaves the views out
 */
public record BackupOptions(
        String location,
        String backupName,
        @Nullable String table,
        @Nullable String targetTable,
        boolean skipsViews) {}
