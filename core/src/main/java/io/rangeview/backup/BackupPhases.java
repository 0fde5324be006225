package io.rangeview.backup;

import static java.util.Objects.requireNonNull;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.Task;
import io.rangeview.cluster.ClusterMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The phases of a backup. Phase 0 copies each range at a time of its own. Phase 1 takes a {@link BackupCut}, copies what has
 * changed since, writes the manifest, and prunes. If a node fails in phase 1, another cut continues from what was copied.
 */
record BackupPhases(Driver driver, CutHistory cutHistory) {
    private static final int MAX_PARALLEL_LISTINGS = 16;

    CompletableFuture<?> runPhase() {
        return driver.job().phase() == 0
                ? runUnlessComplete(this::copyRanges)
                : runUnlessComplete(this::copyCut).thenCompose(_ -> new BackupPruner(driver).pruneBackups());
    }

    /**
     * Checks the location, and runs {@code step} unless the backup has its manifest. The check that accepted the job may have seen an
     * unmounted directory. A copy of the cluster's disks also has the job, and resumes it after the original has finished it.
     */
    private CompletableFuture<?> runUnlessComplete(Supplier<CompletableFuture<?>> step) {
        String backupName = driver.getOptions().backupName();
        return driver.steps()
                .awaitResult(getOwnerFile().checkLocation(driver.getStorage(), getLocation()))
                .thenCompose(sizesByName -> {
                    if (sizesByName.containsKey(Manifest.getFileName(backupName))) {
                        return CompletableFuture.completedFuture(true);
                    }
                    checkIsNewest(backupName, Manifest.listBackupNames(sizesByName));
                    return step.get().thenApply(_ -> true);
                });
    }

    private void checkIsNewest(String backupName, List<String> existingNames) {
        if (!existingNames.isEmpty() && existingNames.getLast().compareTo(backupName) > 0) {
            throw BackupException.createInvalid("backup " + backupName + " would sort before " + existingNames.getLast()
                    + ", which " + getLocation() + " did not list when the job started; start another backup");
        }
    }

    private CompletableFuture<?> copyRanges() {
        return new RangeTasks(
                        driver,
                        getRangeCount(),
                        driver::listReachableReplicas,
                        range -> new Task.CopyRange(getLocation(), range, 0),
                        true)
                .scaleWithShards(driver.getMetadata().identity().shardCount())
                .runTasks();
    }

    private CompletableFuture<?> copyCut() {
        driver.progress().clearFinishedRanges();
        var cut = new BackupCut(driver, cutHistory);
        return cut.openSnapshots()
                .thenCompose(metadata -> copyImages(cut)
                        .thenCompose(images -> finishBackup(
                                new Manifest(metadata.schema(), metadata.roles(), images, cut.getTimeMicros()))));
    }

    private CompletableFuture<List<RangeImage>> copyImages(BackupCut cut) {
        return new RangeTasks(
                        driver,
                        getRangeCount(),
                        range -> List.of(cut.getNodeId(range)),
                        range -> new Task.CopyRange(getLocation(), range, cut.getId()),
                        false)
                .runTasks()
                .thenApply(results -> results.values().stream()
                        .map(result -> requireNonNull(result.image()))
                        .toList());
    }

    private CompletableFuture<?> finishBackup(Manifest manifest) {

        String name = Manifest.getFileName(driver.getOptions().backupName());
        return checkFiles(manifest, 0)
                .thenCompose(_ -> driver.steps().runOnWorker(() -> BackupFile.encodeJson(name, manifest)))
                .thenCompose(file -> runUnlessComplete(
                        () -> getOwnerFile().writeFile(driver.getStorage(), getLocation(), name, file)));
    }

    /** A path that names another directory on each machine would otherwise give a backup that nobody can restore. */
    private CompletableFuture<?> checkFiles(Manifest manifest, int firstRange) {
        int endRange = Math.min(getRangeCount(), firstRange + MAX_PARALLEL_LISTINGS);
        CompletableFuture<?> checks = Steps.collectResults(IntStream.range(firstRange, endRange)
                .mapToObj(range -> checkRangeFiles(range, manifest.ranges().get(range)))
                .toList());
        return endRange == getRangeCount() ? checks : checks.thenCompose(_ -> checkFiles(manifest, endRange));
    }

    private CompletableFuture<Void> checkRangeFiles(int range, RangeImage image) {
        ClusterMetadata metadata = driver.getMetadata();
        String directory = RangeImage.getDirectory(metadata.identity().clusterId(), range);
        return driver.steps()
                .awaitResult(driver.getStorage().listFiles(getLocation(), directory))
                .thenAccept(sizesByName -> {
                    if (!image.isListed(sizesByName)) {
                        throw new BackupException(
                                BackupException.Kind.STORAGE,
                                "files that another node wrote to " + getLocation() + "/" + directory
                                        + " are missing; all nodes must share the location");
                    }
                });
    }

    private OwnerFile getOwnerFile() {
        return new OwnerFile(driver.getMetadata().identity().clusterId());
    }

    private int getRangeCount() {
        return driver.getMetadata().ranges().size();
    }

    private String getLocation() {
        return driver.getOptions().location();
    }
}
