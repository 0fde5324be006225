package io.rangeview.backup;

import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The ranges that a phase has finished. It is reported as a bit set, from which the next driver continues. */
public final class PhaseProgress {
    private final int phase;
    private final BitSet finishedRanges = new BitSet();
    private int rangeCount;
    /** The finished ranges of a {@link BulkLoad}. Its replicas record them, so the bit set omits them. */
    private int loadedRangeCount;

    private long byteCount;
    private long rowCount;

    public PhaseProgress(Job job) {
        this.phase = job.phase();
        for (JobProgress report : job.progress().values()) {
            finishedRanges.or(BitSet.valueOf(
                    report.completedUnits().stream().mapToLong(Long::longValue).toArray()));
            rangeCount = report.totalUnitCount();
            byteCount = report.scannedBytes();
            rowCount = report.rebuiltRowCount();
        }
    }

    /** Returns the ranges below {@code newRangeCount} that are not finished. */
    BitSet findUnfinishedRanges(int newRangeCount) {
        rangeCount = newRangeCount;
        BitSet ranges = new BitSet();
        ranges.set(0, rangeCount);
        ranges.andNot(finishedRanges);
        return ranges;
    }

    void clearFinishedRanges() {
        finishedRanges.clear();
    }

    void addResult(int range, TaskResult result) {
        finishedRanges.set(range);
        byteCount += result.byteCount();
        rowCount += result.rowCount();
    }

    /** Forgets the counts of earlier attempts, which have added no result. */
    void restartCounts(int newRangeCount) {
        rangeCount = newRangeCount;
        loadedRangeCount = 0;
        byteCount = 0;
        rowCount = 0;
    }

    /** Counts a range of a {@link BulkLoad} as finished. */
    void addCounts(long rangeByteCount, long rangeRowCount) {
        loadedRangeCount++;
        byteCount += rangeByteCount;
        rowCount += rangeRowCount;
    }

    int countFinishedRanges() {
        return finishedRanges.cardinality() + loadedRangeCount;
    }

    JobProgress createReport(boolean isFinished, @Nullable String failure) {
        List<Long> words = LongStream.of(finishedRanges.toLongArray()).boxed().toList();
        return new JobProgress(
                phase,
                isFinished,
                countFinishedRanges(),
                rangeCount,
                words,
                List.of(),
                0,
                rowCount,
                byteCount,
                failure);
    }

    JobProgress createArchiveReport(ArchiveProgress archive) {
        return new JobProgress(phase, false, 0, 0, List.of(), List.of(), 0, rowCount, byteCount, null, archive);
    }
}
