package io.rangeview.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.backup.format.SeriesFiles;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the last round of one {@link ArchiveSeries} whose {@link SeriesFiles} all exist. It lists one range at a time, and reads no row. */
final class SeriesChecker {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeriesChecker.class);

    private final Driver driver;
    private final ArchiveSeries series;
    private final Manifest manifest;
    private final Set<String> seriesFileNames;

    /** The last round that is intact in the checked ranges, as an index of the series' rounds; -1 stands for its backup. */
    private int roundIndex;

    /** The range that lacks a file in the round after {@link #roundIndex}. */
    private int incompleteRange;

    private String incompleteDirectory = "";

    private SeriesChecker(Driver driver, ArchiveSeries series, Manifest manifest, Set<String> seriesFileNames) {
        this.driver = driver;
        this.series = series;
        this.manifest = manifest;
        this.seriesFileNames = seriesFileNames;
        this.roundIndex = series.rounds().size() - 1;
    }

    /** Yields whether a round lacks a file. The first such round then has a marker. */
    static CompletableFuture<Boolean> checkSeries(Driver driver, String backupName) {
        return driver.listRounds(backupName)
                .thenCompose(series -> series.rounds().isEmpty()
                        ? completedFuture(false)
                        : driver.readManifest(backupName)
                                .thenCombine(
                                        driver.listFiles(ArchiveSeries.getDirectory(backupName)),
                                        (manifest, sizesByName) ->
                                                new SeriesChecker(driver, series, manifest, sizesByName.keySet()))
                                .thenCompose(SeriesChecker::checkRanges));
    }

    private CompletableFuture<Boolean> checkRanges() {
        return readRound(roundIndex)
                .thenCompose(lastRound -> driver.steps()
                        .runForEach(
                                IntStream.range(0, lastRound.cursors().size())
                                        .boxed()
                                        .toList(),
                                1,
                                range -> checkRange(range, lastRound)))
                .thenCompose(_ -> roundIndex == series.rounds().size() - 1
                        ? completedFuture(false)
                        : writeMarker().thenApply(_ -> true));
    }

    private CompletableFuture<?> checkRange(int range, ArchiveSeries.Round lastRound) {
        return driver.steps()
                .awaitResult(SeriesFiles.listFiles(
                        driver.getStorage(),
                        driver.getOptions().location(),
                        series.backupName(),
                        range,
                        manifest.ranges().get(range),
                        seriesFileNames))
                .thenCompose(files -> findIncompleteDirectory(lastRound, files)
                        .thenCompose(directory -> directory.isEmpty()
                                ? completedFuture(true)
                                : checkMount().thenCompose(_ -> bisectRounds(files, -1))));
    }

    /** Lowers {@link #roundIndex} to the last round that is intact in {@code files}, which is at least {@code intactIndex}. */
    private CompletableFuture<Boolean> bisectRounds(SeriesFiles files, int intactIndex) {
        if (intactIndex == roundIndex) {
            return completedFuture(true);
        }
        int index = (intactIndex + roundIndex + 1) / 2;
        return readRound(index)
                .thenCompose(round -> findIncompleteDirectory(round, files))
                .thenCompose(directory -> {
                    if (directory.isPresent()) {
                        roundIndex = index - 1;
                        incompleteRange = files.range();
                        incompleteDirectory = directory.get();
                    }
                    return bisectRounds(files, directory.isEmpty() ? index : intactIndex);
                });
    }

    private CompletableFuture<Optional<String>> findIncompleteDirectory(ArchiveSeries.Round round, SeriesFiles files) {
        return driver.steps().runOnWorker(() -> Optional.ofNullable(files.findIncompleteDirectory(round)));
    }

    /** An absent file counts only if the location is still mounted afterwards. */
    private CompletableFuture<?> checkMount() {
        var ownerFile = new OwnerFile(driver.getMetadata().identity().clusterId());
        return driver.steps()
                .awaitResult(ownerFile.checkLocation(
                        driver.getStorage(), driver.getOptions().location()));
    }

    private CompletableFuture<?> writeMarker() {
        var marker =
                new ArchiveSeries.LossMarker(series.rounds().get(roundIndex + 1).number(), incompleteRange);
        if (series.lossMarkers().contains(marker)) {
            return completedFuture(true);
        }
        String location = driver.getOptions().location();
        LOGGER.warn(
                "A file in {}/{} is missing. The later times of that backup cannot be restored until it is back",
                location,
                incompleteDirectory);
        String name = marker.getFileName(series.backupName());
        var ownerFile = new OwnerFile(driver.getMetadata().identity().clusterId());
        return driver.steps()
                .awaitResult(
                        ownerFile.writeFile(driver.getStorage(), location, name, BackupFile.encodeJson(name, marker)));
    }

    private CompletableFuture<ArchiveSeries.Round> readRound(int index) {
        return driver.readJsonFile(
                series.rounds().get(index).getFileName(series.backupName()), ArchiveSeries.Round.class);
    }
}
