package io.rangeview.cluster.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Job} covers.
 *
 * @param viewId a view's table id, or {@link #ALL_VIEWS}
 * @param firstRange the first base range, inclusive
 * @param lastRange the last base range, inclusive
 * @param selectedRanges the base ranges in ascending order, or empty for the whole interval. Format 1 lacks it
 * @param backup null unless {@code kind} is {@code BACKUP} or {@code RESTORE}
 * @param droppedViewName the qualified name that the view had when it was dropped or truncated; null before
 * @param standby null unless {@code kind} is {@code STANDBY}. Unlike progress, it changes only by compare-and-set, and outlasts the job
 */
public record JobSpecification(
        JobKind kind,
        int viewId,
        int firstRange,
        int lastRange,
        boolean isDryRun,
        List<Integer> selectedRanges,
        @Nullable BackupOptions backup,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String droppedViewName,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StandbyState standby) {
    public static final int ALL_VIEWS = 0;

    public JobSpecification {
        selectedRanges = List.copyOf(Objects.requireNonNullElse(selectedRanges, List.of()));
    }

    public JobSpecification(JobKind kind, int viewId, int firstRange, int lastRange, boolean isDryRun) {
        this(kind, viewId, firstRange, lastRange, isDryRun, List.of(), null, null, null);
    }

    public static JobSpecification createBackupJob(
            JobKind kind, int rangeCount, BackupOptions options, boolean isDryRun) {
        return new JobSpecification(kind, ALL_VIEWS, 0, rangeCount - 1, isDryRun, List.of(), options, null, null);
    }

    /** Returns a rebuild of the segments of all views that come from {@code baseRanges}, which is not empty. */
    public static JobSpecification createRebuild(BitSet baseRanges) {
        List<Integer> ranges = baseRanges.stream().boxed().toList();
        return new JobSpecification(
                JobKind.REBUILD, ALL_VIEWS, ranges.getFirst(), ranges.getLast(), false, ranges, null, null, null);
    }

    public JobSpecification withDroppedViewName(String name) {
        return new JobSpecification(
                kind, viewId, firstRange, lastRange, isDryRun, selectedRanges, backup, name, standby);
    }

    public JobSpecification withStandby(StandbyState state) {
        return new JobSpecification(
                kind, viewId, firstRange, lastRange, isDryRun, selectedRanges, backup, droppedViewName, state);
    }

    /** Returns whether the job checks and fixes all data of a cluster with {@code rangeCount} ranges. */
    public boolean isFullRepair(int rangeCount) {
        return kind == JobKind.REPAIR
                && !isDryRun
                && viewId == ALL_VIEWS
                && firstRange == 0
                && lastRange == rangeCount - 1;
    }

    public boolean containsView(int tableId) {
        return viewId == ALL_VIEWS || viewId == tableId;
    }

    public boolean containsRange(int range) {
        return selectedRanges.isEmpty()
                ? firstRange <= range && range <= lastRange
                : Collections.binarySearch(selectedRanges, range) >= 0;
    }

    /** Returns a new set of the base ranges. */
    public BitSet getRanges() {
        BitSet ranges = new BitSet();
        ranges.set(firstRange, lastRange + 1, selectedRanges.isEmpty());
        selectedRanges.forEach(ranges::set);
        return ranges;
    }

    /** Returns the ids of the views of {@code schema} that the job covers. */
    public List<Integer> listViewIds(Schema schema) {
        return schema.getViews().stream()
                .map(Table::id)
                .filter(this::containsView)
                .toList();
    }
}
