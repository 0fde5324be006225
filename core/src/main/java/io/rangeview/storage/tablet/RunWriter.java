package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.io.BlockFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Writes the rows of a checkpoint as a run. Each run slows reads, so the new one absorbs the last ones if several are small. */
final class RunWriter {
    private static final int MIN_ABSORBED_COUNT = 4;

    /** A run is absorbed only together with at least this fraction of its size, which bounds how often a row is written again. */
    private static final int MAX_SIZE_RATIO = 2;

    /** The absorbed runs take at most this fraction of the size of all runs. */
    private static final int MAX_ABSORBED_DIVISOR = 16;

    private final TabletOptions options;
    private final ExtentWriter writer;
    private final ValueEncoder encoder;

    RunWriter(ExtentFiles files, TabletOptions options, LongConsumer pacer) {
        this.options = options;
        this.encoder = new ValueEncoder(files.getValueCodes());
        this.writer = new ExtentWriter(files, pacer);
        // A read needs few rows of a segment, so it has the smallest blocks.
        writer.setLayout(BlockFile.PAGE_BYTES, options.getSegmentBytes(), TabletOptions.CHANGE_FILTER_BITS);
    }

    /** Returns about the most disk space that a checkpoint of {@code byteCount} takes, with its padding and the runs that it absorbs. */
    static long estimateDiskBytes(long byteCount, TabletOptions options) {
        return byteCount + byteCount / 4 + options.runBytes() / MAX_ABSORBED_DIVISOR + options.zoneBytes();
    }

    /** Returns {@code set} with the rows of {@code source}. No other commit may be running. */
    TabletSet addRun(TabletSet set, CheckpointSource source) {
        int absorbedCount = countAbsorbedRuns(set.getRuns());
        List<KeyRange> sourceDeletions = source.listRangeDeletions(Family.ROWS);
        List<KeyRange> deletions = new ArrayList<>();
        List<Tablet> tablets = set.getTablets();
        // Consecutive tablets that lack the same absorbed runs are written together. A tablet must not get a run that
        // it includes.
        for (int startIndex = 0, endIndex = 0; startIndex < tablets.size(); startIndex = endIndex) {
            int runCount = countLackedRuns(set, startIndex, absorbedCount);
            while (endIndex < tablets.size() && countLackedRuns(set, endIndex, absorbedCount) == runCount) {
                endIndex++;
            }
            KeyRange keys = tablets.get(startIndex)
                    .keys()
                    .withEnd(tablets.get(endIndex - 1).keys().end());
            try (CheckpointSource.RecordCursor newRecords = source.openChangedRecords(Family.ROWS, keys)) {
                var records = new LayeredCursor(
                        new Scan(keys.start(), keys.end(), false, true), LayeredCursor.CursorOpener.STREAMING);
                records.addNewestLayer(
                        encoder.encodeValues(newRecords),
                        SortedRanges.listOverlapping(sourceDeletions, each -> each, keys));
                set.getRuns().subList(0, runCount).forEach(records::addRun);
                while (records.next()) {
                    writer.addRecord(records.getKey(), records.isDeletion() ? null : records.getValue());
                }
                deletions.addAll(records.listRangeDeletions());
            }
        }
        var run = new Run(set.getLastRunNumber() + 1, SortedRanges.joinRanges(deletions), writer.finishExtents());
        return set.withRun(run, absorbedCount);
    }

    private static int countLackedRuns(TabletSet set, int tabletIndex, int maxCount) {
        return maxCount == 0
                ? 0
                : Math.min(
                        maxCount,
                        set.listUnmergedRuns(set.getTablets().get(tabletIndex)).size());
    }

    /** Absorbing a run frees its segments, so it must have none that an uncommitted merge may have adopted. */
    private int countAbsorbedRuns(List<Run> runs) {
        long totalBytes = 0;
        int count = 0;
        for (Run run : runs) {
            long byteCount = run.byteCount();
            if ((count > 0 && byteCount > MAX_SIZE_RATIO * totalBytes)
                    || totalBytes + byteCount > options.runBytes() / MAX_ABSORBED_DIVISOR
                    || run.segments().stream().anyMatch(options::isAdoptable)) {
                break;
            }
            totalBytes += byteCount;
            count++;
        }
        return count >= MIN_ABSORBED_COUNT ? count : 0;
    }
}
