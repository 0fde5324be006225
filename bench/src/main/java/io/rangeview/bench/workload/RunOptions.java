package io.rangeview.bench.workload;

import io.rangeview.bench.history.ClientShare;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a benchmark run relates to other clients and to earlier runs.
 *
 * @param recordFile receives the record when the traffic has stopped, or null
 * @param isResumed whether to continue from {@code recordFile} instead of creating and loading the tables
 * @param timelineFile receives one CSV line for each progress interval, or null
 * @param stopFile ends the measurement early once it exists, or null
 * @param areReadsEnabled false for repair drills, in which a replica is wrong on purpose
 */
public record RunOptions(
        ClientShare share,
        @Nullable Path recordFile,
        boolean isResumed,
        @Nullable Path timelineFile,
        @Nullable Path stopFile,
        boolean areReadsEnabled,
        boolean isFinalCheckEnabled) {
    public RunOptions {
        if (isResumed && recordFile == null) {
            throw new IllegalArgumentException("a resumed run needs a record file");
        }
    }

    public boolean isStopRequested() {
        return stopFile != null && Files.exists(stopFile);
    }
}
