package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.RangeCut;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads the last segments of a range backwards, as far as its {@link CutSelector} needs them. */
record CutFinder(TaskEnvironment environment, Steps steps, Task.FindCut task, CutSelector selector) {
    /** A segment is in memory as it is downloaded, as a file, and decoded. */
    private static final int SEGMENT_COPY_COUNT = 3;

    CutFinder(TaskEnvironment environment, Steps steps, Task.FindCut task) {
        this(environment, steps, task, new CutSelector(task));
    }

    CompletableFuture<RangeCut> findCut() {
        return steps.awaitResult(environment.storage().listFiles(task.location(), task.directory()))
                .thenCompose(this::findCut);
    }

    private CompletableFuture<RangeCut> findCut(Map<String, Long> sizesByName) {
        return steps.runOnWorker(() -> task.lastSegment().listChain(task.directory(), sizesByName.keySet()))
                .thenCompose(chain -> {
                    List<ArchiveSegment> unreadSegments = new ArrayList<>(chain);
                    while (task.selectsOnlyPrefix()
                            && unreadSegments.size() > 1
                            && unreadSegments.getLast().minTimeMicros() > task.timeMicros()) {
                        unreadSegments.removeLast();
                    }
                    ArchiveSegment lastSegment = chain.isEmpty() ? task.lastSegment() : unreadSegments.getLast();
                    return steps.repeatStep(() -> readLastSegment(unreadSegments, sizesByName))
                            .thenCompose(_ -> {
                                CutSelector nextSelector = selector.findNextPass();
                                return nextSelector != null
                                        ? new CutFinder(environment, steps, task, nextSelector).findCut(sizesByName)
                                        : selectSchemaVersion(chain, sizesByName)
                                                .thenApply(version -> selector.createCut(chain, lastSegment, version));
                            });
                });
    }

    private CompletableFuture<Long> selectSchemaVersion(List<ArchiveSegment> chain, Map<String, Long> sizesByName) {
        long prefixVersion = selector.getPrefixSchemaVersion();
        if (!selector.hasLaterSchema()) {
            return completedFuture(prefixVersion);
        }
        String segmentName = ArchiveSegment.findSchemaFileName(chain, task.directory(), prefixVersion);
        String name = segmentName == null
                ? Manifest.getFileName(ArchiveSeries.parseBackupName(task.directory()))
                : segmentName;
        return environment
                .memory()
                .runTask(
                        SEGMENT_COPY_COUNT * sizesByName.getOrDefault(name, 0L),
                        () -> steps.awaitResult(environment.storage().readFile(task.location(), name))
                                .thenCompose(file -> steps.runOnWorker(() -> selector.selectSchemaVersion(
                                        segmentName == null
                                                ? BackupFile.decodeJson(name, file, Manifest.class)
                                                        .schema()
                                                : ArchiveSegment.decodeSchema(name, file, prefixVersion)))));
    }

    private CompletableFuture<Boolean> readLastSegment(
            List<ArchiveSegment> unreadSegments, Map<String, Long> sizesByName) {
        if (unreadSegments.isEmpty()) {
            return steps.runOnWorker(() -> {
                selector.finishEntry();
                return false;
            });
        }
        ArchiveSegment segment = unreadSegments.removeLast();
        if (!selector.needsElements(segment)) {
            selector.addPrefix(segment);
            return completedFuture(false);
        }
        String name = segment.getFileName(task.directory());
        return environment
                .memory()
                .runTask(SEGMENT_COPY_COUNT * sizesByName.getOrDefault(name, 0L), () -> readSegment(name));
    }

    private CompletableFuture<Boolean> readSegment(String name) {
        return steps.awaitResult(environment.storage().readFile(task.location(), name))
                .thenCompose(file -> steps.runOnWorker(() -> {
                    ArchiveSegment.decodeFile(name, file).reversed().forEach(selector::addElement);
                    return true;
                }));
    }
}
