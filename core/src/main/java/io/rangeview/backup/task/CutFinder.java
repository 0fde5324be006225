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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the last segments of a range backwards, as far as its {@link CutSelector} needs them. */
record CutFinder(TaskEnvironment environment, Steps steps, Task.FindCut task, CutSelector selector) {
    /** A segment is in memory as it is downloaded, as a file, and decoded. */
    private static final int SEGMENT_COPY_COUNT = 3;

    CutFinder(TaskEnvironment environment, Steps steps, Task.FindCut task) {
        this(environment, steps, task, new CutSelector(task));
    }

    CompletableFuture<RangeCut> findCut() {
        var lister = new SegmentLister(environment, steps, task.location(), task.directory());
        if (task.appliedSegmentId() == ArchiveSegment.START_ID) {
            return lister.listDirectory().thenCompose(this::findCut);
        }
        return lister.listSegments(task.lastSegment(), task.appliedSegmentId(), true)
                .thenCompose(this::findCutInLastSegments)
                .thenCompose(cut -> cut.map(CompletableFuture::completedFuture)
                        .orElseGet(() ->
                                lister.listDirectory().thenCompose(new CutFinder(environment, steps, task)::findCut)));
    }

    /** Takes the name of the applied segment for all earlier ones. It yields no cut if that does not suffice, which is rare. */
    private CompletableFuture<Optional<RangeCut>> findCutInLastSegments(Map<String, Long> sizesByName) {
        ArchiveSegment appliedSegment = ArchiveSegment.parseNames(sizesByName.keySet())
                .filter(segment -> segment.id() == task.appliedSegmentId())
                .findFirst()
                .orElse(null);
        if (appliedSegment == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        List<ArchiveSegment> newSegments =
                task.lastSegment().listChainAfter(appliedSegment.id(), task.directory(), sizesByName.keySet());
        List<ArchiveSegment> unreadSegments = new ArrayList<>(newSegments);
        unreadSegments.addFirst(appliedSegment);
        if (unreadSegments.size() > 1
                ? newSegments.getFirst().previousId() != appliedSegment.id()
                : !appliedSegment.equals(task.lastSegment())) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        removeLaterSegments(unreadSegments);
        ArchiveSegment lastSegment = unreadSegments.getLast();
        return steps.repeatStep(() -> readLastSegment(unreadSegments, sizesByName))
                .thenApply(_ -> {
                    if (selector.needsElements(appliedSegment)
                            || selector.findNextPass() != null
                            || selector.hasLaterSchema()) {
                        return Optional.empty();
                    }
                    selector.addPrefix(appliedSegment);
                    long version = selector.getPrefixSchemaVersion();
                    return Optional.of(selector.createCut(
                            version > appliedSegment.schemaVersion() ? newSegments : List.of(), lastSegment, version));
                });
    }

    private void removeLaterSegments(List<ArchiveSegment> segments) {
        while (task.selectsOnlyPrefix()
                && segments.size() > 1
                && segments.getLast().minTimeMicros() > task.timeMicros()) {
            segments.removeLast();
        }
    }

    private CompletableFuture<RangeCut> findCut(Map<String, Long> sizesByName) {
        return steps.runOnWorker(() -> task.lastSegment().listChain(task.directory(), sizesByName.keySet()))
                .thenCompose(chain -> {
                    List<ArchiveSegment> unreadSegments = new ArrayList<>(chain);
                    removeLaterSegments(unreadSegments);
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
