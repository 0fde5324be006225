package io.rangeview.admin;

import java.util.List;

/**
 * The content of a location, oldest first. Times are ISO 8601.
 *
 * @param restorableIntervals the whole seconds that {@code restore --at} accepts. Between two intervals the archive has a gap
 */
public record BackupList(List<Backup> backups, List<Interval> restorableIntervals) {
    public record Backup(String name, String startTime) {}

    /** Both times are inclusive. */
    public record Interval(String from, String to) {}
}
