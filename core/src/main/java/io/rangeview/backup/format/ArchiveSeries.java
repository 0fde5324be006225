package io.rangeview.backup.format;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The archived changes that follow one backup. A series grows by <em>rounds</em>, whose files are written after all that they refer to.
 *
 * @param rounds oldest first
 */
public record ArchiveSeries(String backupName, List<RoundName> rounds) {
    private static final Pattern ROUND_FILE_NAME = Pattern.compile(".*/(\\d{1,18})-(\\d{1,18})-(\\d{1,18})\\.round");

    /**
     * The name of a round, with the interval that it makes restorable. The round has each write that was acknowledged by {@code endMicros}.
     * Of a transaction with that time or an earlier one, it has all parts or none.
     */
    public record RoundName(long number, long startMicros, long endMicros) {
        public String getFileName(String backupName) {
            return getDirectory(backupName) + "/" + number + "-" + startMicros + "-" + endMicros + ".round";
        }
    }

    /**
     * The content of a round.
     *
     * @param cursors by range index
     * @param roleVersion names the file with the roles and their history, which reaches back beyond the previous round
     */
    public record Round(List<ArchiveCursor> cursors, long roleVersion) {}

    public static String getDirectory(String backupName) {
        return "archive/" + backupName;
    }

    public static String getRangeDirectory(String backupName, int range) {
        return "changes/" + backupName + "/" + range;
    }

    /** Inverts {@link #getRangeDirectory}. */
    public static String parseBackupName(String rangeDirectory) {
        return rangeDirectory.substring(rangeDirectory.indexOf('/') + 1, rangeDirectory.lastIndexOf('/'));
    }

    public static String getRoleFileName(String backupName, long roleVersion) {
        return getDirectory(backupName) + "/" + roleVersion + ".roles";
    }

    public static CompletableFuture<ArchiveSeries> listRounds(
            BackupStorage storage, String location, String backupName) {
        return storage.listFiles(location, getDirectory(backupName))
                .thenApply(sizesByName -> new ArchiveSeries(
                        backupName,
                        sizesByName.keySet().stream()
                                .map(ROUND_FILE_NAME::matcher)
                                .filter(Matcher::matches)
                                .map(name -> new RoundName(
                                        Long.parseLong(name.group(1)),
                                        Long.parseLong(name.group(2)),
                                        Long.parseLong(name.group(3))))
                                .sorted(Comparator.comparingLong(RoundName::number)
                                        .thenComparingLong(RoundName::endMicros))
                                .toList()));
    }

    /** Of the rounds that cover {@code timeMicros} like all later ones, returns that with the lowest end, or null. Ends can fall, as the cluster time
     * can, and a round with a higher end than a later one may precede {@code timeMicros}. */
    public @Nullable RoundName findRound(long timeMicros) {
        return rounds.reversed().stream()
                .takeWhile(round -> round.startMicros() <= timeMicros && timeMicros <= round.endMicros())
                .reduce((later, earlier) -> earlier.endMicros() <= later.endMicros() ? earlier : later)
                .orElse(null);
    }
}
