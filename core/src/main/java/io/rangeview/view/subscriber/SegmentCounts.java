package io.rangeview.view.subscriber;

import io.rangeview.runtime.Clock;
import io.rangeview.view.gate.GateStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts one node's segments of one view that a read cannot use. To bound the result, base ranges are grouped into at
 * most {@link #MAX_GRID_SIZE} columns of equal width. Not thread-safe.
 */
public final class SegmentCounts {
    public static final int MAX_GRID_SIZE = 64;

    private final int rangeCount;
    private final Map<Condition, Map<BitSet, int[]>> countsByViewRanges = new EnumMap<>(Condition.class);

    /** Why a read cannot use a segment. */
    public enum Condition {
        /** It has no proof that is younger than the view's {@code max_staleness}. */
        STALE,
        CATCHING_UP,
        BUILDING
    }

    /** Each of {@code viewRanges} has {@code segmentCounts[c]} segments with {@code condition} in column {@code c}. */
    public record Block(Condition condition, List<Integer> viewRanges, List<Integer> segmentCounts) {}

    public SegmentCounts(int rangeCount) {
        this.rangeCount = rangeCount;
    }

    /** Returns the number of columns, and of rows, of the grid of segments. */
    public static int getGridSize(int rangeCount) {
        return Math.min(rangeCount, MAX_GRID_SIZE);
    }

    /** Returns the column of a base range, or the row of a view range. */
    public static int getGridIndex(int range, int rangeCount) {
        return range * getGridSize(rangeCount) / rangeCount;
    }

    public void addAll(SegmentCounts other) {
        other.countsByViewRanges.forEach((condition, groups) ->
                groups.forEach((viewRanges, counts) -> addCounts(counts, getCounts(condition, viewRanges))));
    }

    /** Returns at most one block for each condition and view range. */
    public List<Block> listBlocks() {
        List<Block> blocks = new ArrayList<>();
        countsByViewRanges.forEach((condition, groups) -> {
            Map<List<Integer>, List<Integer>> viewRangesByCounts = new LinkedHashMap<>();
            sumByViewRange(groups)
                    .forEach((viewRange, counts) -> viewRangesByCounts
                            .computeIfAbsent(Arrays.stream(counts).boxed().toList(), _ -> new ArrayList<>())
                            .add(viewRange));
            viewRangesByCounts.forEach((counts, viewRanges) -> blocks.add(new Block(condition, viewRanges, counts)));
        });
        return blocks;
    }

    /** Adds the segments of {@code baseRange} in {@code viewRanges}. */
    public void addSegments(Condition condition, int baseRange, BitSet viewRanges) {
        getCounts(condition, viewRanges)[getGridIndex(baseRange, rangeCount)]++;
    }

    void addFeed(IncomingFeed feed, Clock clock, long maxAgeNanos) {
        for (SegmentGroup group : feed.getGroups()) {
            GateStatus status = group.getGateStatus();
            if (!status.isFresh(clock, maxAgeNanos)) {
                Condition condition = switch (status.condition()) {
                    case READY, UNPROVEN -> Condition.STALE;
                    case CATCHING_UP -> Condition.CATCHING_UP;
                    case BUILDING, NOT_HELD -> Condition.BUILDING;
                };
                addSegments(condition, feed.getBaseRange(), group.getViewRanges());
            }
        }
    }

    private int[] getCounts(Condition condition, BitSet viewRanges) {
        Map<BitSet, int[]> groups = countsByViewRanges.computeIfAbsent(condition, _ -> new LinkedHashMap<>());
        int[] counts = groups.get(viewRanges);
        if (counts == null) {
            counts = new int[getGridSize(rangeCount)];
            groups.put((BitSet) viewRanges.clone(), counts);
        }
        return counts;
    }

    private Map<Integer, int[]> sumByViewRange(Map<BitSet, int[]> groups) {
        Map<Integer, int[]> countsByViewRange = new TreeMap<>();
        groups.forEach((viewRanges, counts) -> viewRanges.stream()
                .forEach(viewRange ->
                        addCounts(counts, countsByViewRange.computeIfAbsent(viewRange, _ -> new int[counts.length]))));
        return countsByViewRange;
    }

    private static void addCounts(int[] counts, int[] sums) {
        for (int column = 0; column < counts.length; column++) {
            sums[column] += counts[column];
        }
    }
}
