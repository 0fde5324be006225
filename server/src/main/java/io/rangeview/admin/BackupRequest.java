package io.rangeview.admin;

import org.jspecify.annotations.Nullable;

/**
 * Starts a backup or a restore. A backup takes only {@code location}.
 *
 * @param location an absolute directory that all nodes share, or {@code s3://BUCKET/PREFIX}
 * @param backup the name of the backup to restore; null means the newest
 * @param table {@code keyspace.table} in the backup; null restores all keyspaces and roles
 * @param targetTable the name that {@code table} gets; null keeps its name
 * @param skipViews restore no view
 * @param verifyOnly only check the files of the backup
 */
public record BackupRequest(
        @Nullable String location,
        @Nullable String backup,
        @Nullable String table,
        @Nullable String targetTable,
        boolean skipViews,
        boolean verifyOnly) {

    /** Returns the request for a backup, or for a restore of the whole newest backup. */
    public static BackupRequest ofLocation(@Nullable String location) {
        return new BackupRequest(location, null, null, null, false, false);
    }
}
