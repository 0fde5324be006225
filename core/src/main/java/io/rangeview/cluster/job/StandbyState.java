package io.rangeview.cluster.job;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@code STANDBY} job. Times are cluster times of the primary, and 0 stands for none.
 *
 * @param revision rises with each change, which is a compare-and-set
 * @param epoch rises with each attempt at a step. A range refuses the images of an earlier attempt once it has seen a later one
 * @param stepMicros the time to which the latest step leads. Some of its rows may be stored, so no later step leads to an earlier time
 * @param sourceSchemaVersion the primary's version of the schema's content
 * @param load set from the start of a backup's load until the step after it has ended. Meanwhile the rows are of no single time
 * @param problem why the standby does not advance
 */
public record StandbyState(
        long revision,
        UUID sourceClusterId,
        long maxLagMillis,
        Phase phase,
        long epoch,
        long stepMicros,
        long sourceSchemaVersion,
        Position position,
        @Nullable Load load,
        @Nullable Promotion promotion,
        @Nullable String problem) {

    /** The phases, in order. */
    public enum Phase {
        /** Replaces all rows with those of a backup: at the start, after a gap, and after a digest mismatch. */
        SEEDING,
        /** Applies a prefix of each range's archive, round by round. */
        FOLLOWING,
        /** Adds the later entries that make the batches of the prefixes whole. */
        COMPLETING_BATCHES,
        /** Finishes the range deletes that those entries have begun. */
        COMPLETING_DELETES,
        PROMOTED,
        /** The first backup was unusable, so the cluster is an empty primary again. */
        ABANDONED
    }

    /**
     * What the standby has applied on all ranges.
     *
     * @param backupName names the series that {@code cursors} refer to
     * @param timeMicros every write that was acknowledged by this time is applied
     * @param cursors by range index of the primary
     * @param tableDigests by table id, the sum of the digests of the primary's ranges at {@code cursors}
     */
    public record Position(String backupName, long timeMicros, List<Cursor> cursors, Map<Integer, Long> tableDigests) {}

    /**
     * A position in the archive of one range of the primary.
     *
     * @param index all entries up to this are applied, and no later one
     * @param segmentId that segment and its predecessors have no later entry; 0 for none
     * @param digestSum of the range's tables at {@code index}
     * @param pendingDeletes the encoded range deletes that are unfinished at {@code index}
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Cursor(long index, long segmentId, long digestSum, byte[] pendingDeletes) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Cursor cursor
                    && index == cursor.index
                    && segmentId == cursor.segmentId
                    && digestSum == cursor.digestSum
                    && Arrays.equals(pendingDeletes, cursor.pendingDeletes);
        }

        @Override
        public int hashCode() {
            return Objects.hash(index, segmentId, digestSum);
        }
    }

    /**
     * The load of the backup that the position names.
     *
     * @param cause why the rows are replaced; null for the first load
     * @param loadedRanges the primary's ranges that a new driver skips
     */
    public record Load(@Nullable String cause, SortedSet<Integer> loadedRanges) {}

    /** An operator's request, which cannot be withdrawn. Without {@code acceptsDataLoss}, the standby has already applied a fence. */
    public record Promotion(boolean acceptsDataLoss) {}

    public static StandbyState createInitial(UUID sourceClusterId, long maxLagMillis, String backupName) {
        var position = new Position(backupName, 0, List.of(), Map.of());
        return new StandbyState(
                0,
                sourceClusterId,
                maxLagMillis,
                Phase.SEEDING,
                0,
                0,
                0,
                position,
                new Load(null, new TreeSet<>()),
                null,
                null);
    }

    /** Returns the job that a standby runs, or that has promoted the cluster and is still in the history; or null. */
    public static @Nullable Job findJob(List<Job> jobs) {
        return jobs.stream()
                .filter(job -> job.getKind() == JobKind.STANDBY)
                .max(Comparator.comparingLong(Job::id))
                .orElse(null);
    }

    public static @Nullable StandbyState findState(List<Job> jobs) {
        Job job = findJob(jobs);
        return job == null ? null : job.specification().standby();
    }

    /** Returns the age of the applied time, which is empty until there is one. */
    public OptionalLong findLagMillis(long nowMicros) {
        return position.timeMicros() == 0
                ? OptionalLong.empty()
                : OptionalLong.of(TimeUnit.MICROSECONDS.toMillis(Math.max(0, nowMicros - position.timeMicros())));
    }

    /** Returns why the standby serves no read at {@code nowMicros}, or null. */
    public @Nullable String findReadRefusal(long nowMicros) {
        OptionalLong lagMillis = findLagMillis(nowMicros);
        if (lagMillis.isEmpty()) {
            return "The standby has not loaded its backup yet";
        }
        if (load != null) {
            return "The standby is reloading its rows, because " + load.cause();
        }
        return lagMillis.getAsLong() < maxLagMillis
                ? null
                : "The standby is " + lagMillis.getAsLong() + " ms behind its primary, and --max-lag is " + maxLagMillis
                        + " ms";
    }

    /** The epoch follows the time, so it also exceeds the ranges' after a recovery of older metadata. */
    public StandbyState startStep(Phase newPhase, long newStepMicros, long newSchemaVersion) {
        return new StandbyState(
                revision + 1,
                sourceClusterId,
                maxLagMillis,
                newPhase,
                Math.max(epoch + 1, newStepMicros),
                newStepMicros,
                newSchemaVersion,
                position,
                load,
                promotion,
                problem);
    }

    /** Returns whether the rows may differ from those of the position, so that a promotion needs another step. */
    public boolean hasUnfinishedStep() {
        return load != null || stepMicros != position.timeMicros();
    }

    /** Starts to replace all rows. The position keeps its time, because the backup is of no single time. */
    public StandbyState startLoad(String backupName, @Nullable String cause) {
        return withProgress(
                Phase.SEEDING,
                new Position(backupName, position.timeMicros(), List.of(), Map.of()),
                new Load(cause, new TreeSet<>()));
    }

    /** Also clears the problem. */
    public StandbyState withProgress(Phase newPhase, Position newPosition, @Nullable Load newLoad) {
        return new StandbyState(
                revision + 1,
                sourceClusterId,
                maxLagMillis,
                newPhase,
                epoch,
                stepMicros,
                sourceSchemaVersion,
                newPosition,
                newLoad,
                promotion,
                null);
    }

    public StandbyState abandonStart(String cause) {
        return new StandbyState(
                revision + 1, sourceClusterId, maxLagMillis, Phase.ABANDONED, 0, 0, 0, position, null, null, cause);
    }

    public StandbyState withPromotion(Promotion newPromotion) {
        return new StandbyState(
                revision + 1,
                sourceClusterId,
                maxLagMillis,
                phase,
                epoch,
                stepMicros,
                sourceSchemaVersion,
                position,
                load,
                newPromotion,
                null);
    }

    public StandbyState withMaxLagMillis(long newMaxLagMillis) {
        return new StandbyState(
                revision + 1,
                sourceClusterId,
                newMaxLagMillis,
                phase,
                epoch,
                stepMicros,
                sourceSchemaVersion,
                position,
                load,
                promotion,
                problem);
    }

    public StandbyState withProblem(@Nullable String newProblem) {
        return new StandbyState(
                revision + 1,
                sourceClusterId,
                maxLagMillis,
                phase,
                epoch,
                stepMicros,
                sourceSchemaVersion,
                position,
                load,
                promotion,
                newProblem);
    }
}
