package io.rangeview.cluster.job;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of an {@code ARCHIVE} job. Times are cluster times, and 0 stands for none.
 *
 * @param endMicros the latest time that can be restored
 * @param trimMicros replicas may delete the images up to this time
 * @param gapStartMicros the end of the archive when it last lost changes
 * @param gapEndMicros the time of the backup that has ended that gap
 * @param problem why the archive does not advance
 */
public record ArchiveProgress(
        long endMicros,
        long trimMicros,
        long gapStartMicros,
        long gapEndMicros,
        @Nullable String problem) {
    public static final ArchiveProgress NONE = new ArchiveProgress(0, 0, 0, 0, null);

    public static ArchiveProgress fromJob(@Nullable Job job) {
        return Stream.ofNullable(job)
                .flatMap(archiveJob -> archiveJob.progress().values().stream())
                .flatMap(report -> Stream.ofNullable(report.archive()))
                .findFirst()
                .orElse(NONE);
    }

    /** Returns the state after a round, which makes the times from {@code startMicros} to {@code newEndMicros} restorable. */
    public ArchiveProgress withInterval(long startMicros, long newEndMicros) {
        boolean endsGap = endMicros != 0 && startMicros > endMicros;
        return new ArchiveProgress(
                newEndMicros,
                trimMicros,
                endsGap ? endMicros : gapStartMicros,
                endsGap ? startMicros : gapEndMicros,
                null);
    }

    public ArchiveProgress withTrimMicros(long newTrimMicros) {
        return new ArchiveProgress(endMicros, newTrimMicros, gapStartMicros, gapEndMicros, problem);
    }

    public ArchiveProgress withProblem(@Nullable String newProblem) {
        return new ArchiveProgress(endMicros, trimMicros, gapStartMicros, gapEndMicros, newProblem);
    }
}
