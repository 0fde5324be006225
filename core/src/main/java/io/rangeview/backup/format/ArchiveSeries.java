package io.rangeview.backup.format;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The archived changes that follow one backup. A series grows by <em>rounds</em>, whose files are written after all that they refer to.
 *
 * @param rounds oldest first
 */
public record ArchiveSeries(String backupName, List<RoundName> rounds, List<LossMarker> lossMarkers) {
    private static final Pattern MARKER_FILE_NAME = Pattern.compile(".*/(\\d{1,18})-(\\d{1,9})\\.lost");
    private static final Pattern ROUND_FILE_NAME = Pattern.compile(".*/(\\d{1,18})-(\\d{1,18})-(\\d{1,18})\\.round");

    public ArchiveSeries(String backupName, List<RoundName> rounds) {
        this(backupName, rounds, List.of());
    }

    /** The name of a file which states that a check has found the round {@code roundNumber} to be the first that lacks one of the {@link SeriesFiles} of {@code range}. */
    public record LossMarker(long roundNumber, int range) {
        public String getFileName(String backupName) {
            return getDirectory(backupName) + "/" + roundNumber + "-" + range + ".lost";
        }
    }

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
     * @param roleVersion names the file with the roles and their history, which reaches back beyond the previous round. It is a hash of the
     *     content, and in rounds of 0.4.0 the version of that history
     */
    public record Round(List<ArchiveCursor> cursors, long roleVersion) {
        /** Returns whether {@code fileNames}, the listing of the range's directory, has all its segments up to this round. */
        boolean hasSegments(String backupName, int range, Set<String> fileNames) {
            try {
                var _ = cursors.get(range).lastSegment().listChain(getRangeDirectory(backupName, range), fileNames);
                return true;
            } catch (BackupException _) {
                return false;
            }
        }
    }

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
                                .toList(),
                        sizesByName.keySet().stream()
                                .map(MARKER_FILE_NAME::matcher)
                                .filter(Matcher::matches)
                                .map(name ->
                                        new LossMarker(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2))))
                                .sorted(Comparator.comparingLong(LossMarker::roundNumber)
                                        .thenComparingInt(LossMarker::range))
                                .toList()));
    }

    /** Returns this series up to its first marked round whose file is still absent. So the rounds return with that file. */
    public CompletableFuture<ArchiveSeries> excludeIncompleteRounds(BackupStorage storage, String location) {
        if (lossMarkers.isEmpty()) {
            return CompletableFuture.completedFuture(this);
        }
        LossMarker marker = lossMarkers.getFirst();
        var remainingSeries = new ArchiveSeries(backupName, rounds, lossMarkers.subList(1, lossMarkers.size()));
        List<RoundName> earlierRounds = rounds.stream()
                .filter(round -> round.number() < marker.roundNumber())
                .toList();
        if (earlierRounds.size() == rounds.size()) {
            return CompletableFuture.completedFuture(this);
        }
        String name = rounds.get(earlierRounds.size()).getFileName(backupName);
        return storage.readFile(location, name)
                .thenCombine(
                        listRangeFiles(storage, location, marker.range()),
                        (file, rangeFiles) ->
                                rangeFiles.findIncompleteDirectory(BackupFile.decodeJson(name, file, Round.class))
                                        == null)
                .thenCompose(isIntact -> isIntact
                        ? remainingSeries.excludeIncompleteRounds(storage, location)
                        : CompletableFuture.completedFuture(new ArchiveSeries(backupName, earlierRounds)));
    }

    private CompletableFuture<SeriesFiles> listRangeFiles(BackupStorage storage, String location, int range) {
        String name = Manifest.getFileName(backupName);
        return storage.readFile(location, name)
                .thenApply(file -> BackupFile.decodeJson(name, file, Manifest.class)
                        .ranges()
                        .get(range))
                .thenCompose(image -> storage.listFiles(location, getDirectory(backupName))
                        .thenCompose(sizesByName -> SeriesFiles.listFiles(
                                storage, location, backupName, range, image, sizesByName.keySet())));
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
