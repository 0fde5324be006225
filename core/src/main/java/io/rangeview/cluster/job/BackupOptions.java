package io.rangeview.cluster.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code BACKUP} or {@code ARCHIVE} job writes, or a {@code RESTORE} job reads.
 *
 * @param location a directory or an {@code s3://} URL, which holds no credentials
 * @param backupName the backup at that location
 * @param table {@code keyspace.table} in the backup; null restores all keyspaces and roles
 * @param targetTable the name that {@code table} gets; null keeps its name
 * @param skipsViews whether a restore leaves the views out
 * @param restoreTimeMicros the time up to which a restore replays the archive of the backup, or 0 for the backup alone
 * @param keepSeconds a backup deletes the earlier ones that no restore within this period needs; 0 deletes none
 */
public record BackupOptions(
        String location,
        String backupName,
        @Nullable String table,
        @Nullable String targetTable,
        boolean skipsViews,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long restoreTimeMicros,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long keepSeconds) {
    public BackupOptions(
            String location,
            String backupName,
            @Nullable String table,
            @Nullable String targetTable,
            boolean skipsViews) {
        this(location, backupName, table, targetTable, skipsViews, 0, 0);
    }

    public static BackupOptions createForBackup(String location, String backupName, long keepSeconds) {
        return new BackupOptions(location, backupName, null, null, false, 0, keepSeconds);
    }
}
