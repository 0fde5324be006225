package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveSegment;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Finds the last segments of a range. Its directory gains at least 8,640 files a day, so a standby cannot list it in each round. */
record SegmentLister(TaskEnvironment environment, Steps steps, String location, String directory) {
    /** Beyond this many segments, one listing is faster. */
    private static final int MAX_LOOKUP_COUNT = 8;

    /**
     * Returns the sizes by name of at least the segments after that with {@code previousSegmentId}, up to {@code lastSegment}, unless one is missing.
     *
     * @param includesPrevious whether it also needs the segment with {@code previousSegmentId}
     */
    CompletableFuture<Map<String, Long>> listSegments(
            ArchiveSegment lastSegment, long previousSegmentId, boolean includesPrevious) {
        if (!lastSegment.hasFile() || (lastSegment.id() == previousSegmentId && !includesPrevious)) {
            return completedFuture(Map.of());
        }
        return previousSegmentId == ArchiveSegment.START_ID
                ? listDirectory()
                : addSegments(
                        lastSegment.getFileName(directory).substring(directory.length() + 1),
                        previousSegmentId,
                        includesPrevious,
                        new HashMap<>());
    }

    CompletableFuture<Map<String, Long>> listDirectory() {
        return steps.awaitResult(environment.storage().listFiles(location, directory));
    }

    private CompletableFuture<Map<String, Long>> addSegments(
            String namePrefix, long previousSegmentId, boolean includesPrevious, Map<String, Long> sizesByName) {
        return steps.awaitResult(environment.storage().findFile(location, directory, namePrefix))
                .thenCompose(file -> {
                    sizesByName.putAll(file);
                    ArchiveSegment segment =
                            ArchiveSegment.parseNames(file.keySet()).findFirst().orElse(null);
                    if (segment != null
                            && (includesPrevious ? segment.id() : segment.previousId()) == previousSegmentId) {
                        return completedFuture(sizesByName);
                    }
                    return segment == null || sizesByName.size() == MAX_LOOKUP_COUNT
                            ? listDirectory()
                            : addSegments(
                                    ArchiveSegment.getNamePrefix(segment.previousId()),
                                    previousSegmentId,
                                    includesPrevious,
                                    sizesByName);
                });
    }
}
