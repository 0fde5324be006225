package io.rangeview.backup.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The archived entries of one range that a restore replays: all up to {@code prefixIndex}, and those at {@code laterIndexes}.
 *
 * @param directory of the segments
 * @param lastSegment no later one has such an entry
 * @param maxTransactionMicros of the transaction parts among those entries, without the outliers, or 0
 * @param schemaVersion the schema that those entries need, or 0 for that of the backup
 * @param schemaFileName the first segment that ends with that version or a later one; null for version 0
 * @param cleanupDigestDeltas by table id: what the omitted entries have changed in the rows and partition headers of the later ones
 * @param outlierMicros the times of its transactions that are over {@link #MAX_PREPARE_DELAY_MICROS} after the requested time, or that
 *     follow both that time and such a prefix. As a bound, they would select unrelated later transactions. Null before feature version 7
 */
public record RangeCut(
        String directory,
        ArchiveSegment lastSegment,
        long prefixIndex,
        SortedSet<Long> laterIndexes,
        long maxTransactionMicros,
        long schemaVersion,
        @Nullable String schemaFileName,
        Map<Integer, Long> cleanupDigestDeltas,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SortedSet<Long> outlierMicros) {
    /**
     * A part is prepared at most this long after the time of its transaction. The writes that reach its partition by then keep their order also if their rows
     * differ. Later ones precede the part only because it is stalled.
     */
    public static final long MAX_PREPARE_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

    /** Ends the failure of a restore whose time has no exact cut. A job stores only the text of its failure. */
    public static final String EARLIER_TIME_ADVICE = "; choose an earlier time";

    /** Bounds the size of a task. */
    public static final int MAX_OUTLIER_COUNT = 100_000;

    public static void checkOutlierCount(int outlierCount) {
        if (outlierCount > MAX_OUTLIER_COUNT) {
            throw BackupException.createInvalid(
                    "over " + MAX_OUTLIER_COUNT
                            + " earlier logged batches have a later cluster time, because the clocks were set back; choose another time");
        }
    }

    /** Returns the cut without its later entries. */
    public RangeCut selectPrefix() {
        return new RangeCut(
                directory,
                lastSegment,
                prefixIndex,
                new TreeSet<>(),
                maxTransactionMicros,
                schemaVersion,
                schemaFileName,
                Map.of(),
                null);
    }

    public boolean containsEntry(long index) {
        return index <= prefixIndex || laterIndexes.contains(index);
    }
}
