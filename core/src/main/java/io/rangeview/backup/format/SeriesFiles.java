package io.rangeview.backup.format;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The listings of all files that a restore of one range from an {@link ArchiveSeries} reads. They must be taken after the rounds were listed.
 *
 * @param image the range in the series' backup
 * @param seriesFileNames the listing of the series' directory, which has the role files
 */
public record SeriesFiles(
        String backupName,
        int range,
        RangeImage image,
        Map<String, Long> layerSizesByName,
        Set<String> segmentNames,
        Set<String> seriesFileNames) {

    public static CompletableFuture<SeriesFiles> listFiles(
            BackupStorage storage,
            String location,
            String backupName,
            int range,
            RangeImage image,
            Set<String> seriesFileNames) {
        CompletableFuture<Map<String, Long>> layerListing = image.layers().isEmpty()
                ? CompletableFuture.completedFuture(Map.of())
                : storage.listFiles(location, image.layers().getFirst().getDirectory());
        return layerListing.thenCombine(
                storage.listFiles(location, ArchiveSeries.getRangeDirectory(backupName, range)),
                (layerSizes, segmentSizes) ->
                        new SeriesFiles(backupName, range, image, layerSizes, segmentSizes.keySet(), seriesFileNames));
    }

    /** Returns a directory that lacks a file which a restore of {@code round} needs, or null. */
    public @Nullable String findIncompleteDirectory(ArchiveSeries.Round round) {
        if (!image.isListed(layerSizesByName)) {
            return image.layers().getFirst().getDirectory();
        }
        if (!seriesFileNames.contains(ArchiveSeries.getRoleFileName(backupName, round.roleVersion()))) {
            return ArchiveSeries.getDirectory(backupName);
        }
        return round.hasSegments(backupName, range, segmentNames)
                ? null
                : ArchiveSeries.getRangeDirectory(backupName, range);
    }
}
