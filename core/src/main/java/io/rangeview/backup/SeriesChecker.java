package io.rangeview.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.OwnerFile;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds the last round of one {@link ArchiveSeries} whose segments all exist. It lists one range at a time, and reads no segment. */
final class SeriesChecker {
    private final Driver driver;
    private final ArchiveSeries series;

    /** The last round that is intact in the checked ranges, as an index of the series' rounds; -1 stands for its backup. */
    private int roundIndex;

    private SeriesChecker(Driver driver, ArchiveSeries series) {
        this.driver = driver;
        this.series = series;
        this.roundIndex = series.rounds().size() - 1;
    }

    /** Yields a writer at the last intact round, or at the backup, if a later round lacks a segment. */
    static CompletableFuture<Optional<SeriesWriter>> checkSeries(Driver driver, String backupName) {
        return driver.listRounds(backupName)
                .thenCompose(series -> series.rounds().isEmpty()
                        ? completedFuture(Optional.empty())
                        : new SeriesChecker(driver, series).checkRanges());
    }

    private CompletableFuture<Optional<SeriesWriter>> checkRanges() {
        return readRound(roundIndex)
                .thenCompose(lastRound -> driver.steps()
                        .runForEach(
                                IntStream.range(0, lastRound.cursors().size())
                                        .boxed()
                                        .toList(),
                                1,
                                range -> checkRange(range, lastRound)))
                .thenCompose(_ -> roundIndex == series.rounds().size() - 1
                        ? completedFuture(Optional.empty())
                        : openWriter().thenApply(Optional::of));
    }

    private CompletableFuture<?> checkRange(int range, ArchiveSeries.Round lastRound) {
        return driver.listFiles(ArchiveSeries.getRangeDirectory(series.backupName(), range))
                .thenCompose(sizesByName -> hasSegments(lastRound, range, sizesByName.keySet())
                        .thenCompose(isIntact -> isIntact
                                ? completedFuture(true)
                                : checkMount().thenCompose(_ -> bisectRounds(range, sizesByName.keySet(), -1))));
    }

    /** Lowers {@link #roundIndex} to the last round that is intact in {@code range}, which is at least {@code intactIndex}. */
    private CompletableFuture<Boolean> bisectRounds(int range, Set<String> fileNames, int intactIndex) {
        if (intactIndex == roundIndex) {
            return completedFuture(true);
        }
        int index = (intactIndex + roundIndex + 1) / 2;
        return readRound(index)
                .thenCompose(round -> hasSegments(round, range, fileNames))
                .thenCompose(isIntact -> {
                    roundIndex = isIntact ? roundIndex : index - 1;
                    return bisectRounds(range, fileNames, isIntact ? index : intactIndex);
                });
    }

    private CompletableFuture<Boolean> hasSegments(ArchiveSeries.Round round, int range, Set<String> fileNames) {
        return driver.steps().runOnWorker(() -> {
            try {
                var _ = round.cursors()
                        .get(range)
                        .lastSegment()
                        .listChain(ArchiveSeries.getRangeDirectory(series.backupName(), range), fileNames);
                return true;
            } catch (BackupException _) {
                return false;
            }
        });
    }

    /** An absent file counts only if the location is still mounted afterwards. */
    private CompletableFuture<?> checkMount() {
        var ownerFile = new OwnerFile(driver.getMetadata().identity().clusterId());
        return driver.steps()
                .awaitResult(ownerFile.checkLocation(
                        driver.getStorage(), driver.getOptions().location()));
    }

    private CompletableFuture<SeriesWriter> openWriter() {
        String name = series.backupName();
        return roundIndex < 0
                ? driver.readManifest(name).thenApply(manifest -> SeriesWriter.startSeries(driver, name, manifest))
                : SeriesWriter.resumeSeries(
                        driver, new ArchiveSeries(name, List.of(series.rounds().get(roundIndex))));
    }

    private CompletableFuture<ArchiveSeries.Round> readRound(int index) {
        return driver.readJsonFile(
                series.rounds().get(index).getFileName(series.backupName()), ArchiveSeries.Round.class);
    }
}
