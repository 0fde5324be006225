package io.rangeview.backup.format;

import io.rangeview.cluster.role.Role;
import io.rangeview.schema.Schema;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * One complete backup. Its file is written after all that it refers to. A backup's name is its number at the location and
 * its start time, so that no clock decides which is the newest.
 *
 * @param ranges by range index
 * @param timeMicros the cluster time by which all snapshots were open, or 0 in formats 1 and 2
 */
public record Manifest(Schema schema, List<Role> roles, List<RangeImage> ranges, long timeMicros) {
    public static final String DIRECTORY = "backups";

    private static final String SUFFIX = ".manifest";
    private static final int NUMBER_LENGTH = 8;
    private static final Pattern FILE_NAME = Pattern.compile(DIRECTORY + "/\\d{8}-\\d{8}T\\d{6}Z\\" + SUFFIX);
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    public static String getFileName(String backupName) {
        return DIRECTORY + "/" + backupName + SUFFIX;
    }

    /** Returns the names of the backups in a listing of {@link #DIRECTORY}, oldest first. */
    public static List<String> listBackupNames(Map<String, Long> sizesByName) {
        return sizesByName.keySet().stream()
                .filter(FILE_NAME.asMatchPredicate())
                .map(name -> name.substring(DIRECTORY.length() + 1, name.length() - SUFFIX.length()))
                .sorted()
                .toList();
    }

    /** Returns the time at which the backup was requested. */
    public static Instant parseStartTime(String backupName) {
        return TIME_FORMAT.parse(backupName.substring(NUMBER_LENGTH + 1), Instant::from);
    }

    /** Returns the name of the backup that follows {@code backupNames}. */
    public static String createBackupName(List<String> backupNames, Instant startTime) {
        int lastNumber = backupNames.isEmpty()
                ? 0
                : Integer.parseInt(backupNames.getLast().substring(0, NUMBER_LENGTH));
        return String.format(Locale.ROOT, "%08d-%s", lastNumber + 1, TIME_FORMAT.format(startTime));
    }
}
