package io.rangeview.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Starts a backup or a restore. A backup takes only {@code location}, {@code continuous}, {@code keepSeconds} and {@code newLocation}.
 *
 * @param location an absolute directory that all nodes share, or {@code s3://BUCKET/PREFIX}
 * @param backup the name of the backup to restore, without its archive
 * @param table {@code keyspace.table} in the backup; null restores all keyspaces and roles
 * @param targetTable the name that {@code table} gets; null keeps its name
 * @param skipViews restore no view
 * @param verifyOnly only check the files of the backup
 * @param at the ISO 8601 time to restore, or {@link #LATEST_TIME}, which is the default without {@code backup}
 * @param continuous also archive all later changes
 * @param keepSeconds delete the backups that no restore within this period needs; 0 deletes none
 * @param newLocation accept a directory that has lost the backups that this cluster wrote there
 */
public record BackupRequest(
        @Nullable String location,
        @Nullable String backup,
        @Nullable String table,
        @Nullable String targetTable,
        boolean skipViews,
        boolean verifyOnly,
        @Nullable String at,
        boolean continuous,
        long keepSeconds,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean newLocation) {
    /** The value of {@code at} that selects the newer of the latest backup and the latest archived time. */
    public static final String LATEST_TIME = "latest";

    /** Creates the request for a restore of {@code backup}, or of the latest state if that is null. */
    public BackupRequest(
            @Nullable String location,
            @Nullable String backup,
            @Nullable String table,
            @Nullable String targetTable,
            boolean skipViews,
            boolean verifyOnly) {
        this(location, backup, table, targetTable, skipViews, verifyOnly, null, false, 0, false);
    }

    public static BackupRequest createForBackup(@Nullable String location, boolean isContinuous, long keepSeconds) {
        return new BackupRequest(location, null, null, null, false, false, null, isContinuous, keepSeconds, false);
    }

    public BackupRequest withNewLocation(boolean isNew) {
        return new BackupRequest(
                location, backup, table, targetTable, skipViews, verifyOnly, at, continuous, keepSeconds, isNew);
    }

    public BackupRequest withTime(Instant time) {
        return withTime(time.toString());
    }

    /** {@code time} is in ISO 8601, or {@link #LATEST_TIME}. */
    public BackupRequest withTime(String time) {
        return new BackupRequest(
                location,
                backup,
                table,
                targetTable,
                skipViews,
                verifyOnly,
                time,
                continuous,
                keepSeconds,
                newLocation);
    }

    /** Returns the request for a backup, or for a restore of the whole latest state. */
    public static BackupRequest ofLocation(@Nullable String location) {
        return new BackupRequest(location, null, null, null, false, false);
    }
}
