package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.runtime.Clock;
import io.rangeview.view.gate.GateState;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.stream.ProbeStamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's groups of one view, indexed by their status. The groups of a stream nearly all have the same, so a gate state costs
 * about one step for each stream and one for each feed that has changed, however many base ranges there are. Whoever changes a
 * group's view ranges, or its status by anything but its stream's stamp, must call {@link #markFeedChanged}.
 */
final class GateSummary {
    private final BitSet heldRanges;
    /** The groups that are the only one of their feed. */
    private final StatusIndex common = new StatusIndex(new BitSet());
    /** While a replica moves, every feed has the same two groups. */
    private final Map<BitSet, StatusIndex> indexesByViewRanges = new LinkedHashMap<>();

    private final Int2ObjectHashMap<List<IndexEntry>> entriesByBaseRange = new Int2ObjectHashMap<>();
    private Set<IncomingFeed> changedFeeds;

    /** A group that a stream covers has {@code streamProof}. Any other ready group has {@code ownProof}. */
    private record StatusKey(
            GateStatus.Condition condition,
            @Nullable StreamProof streamProof,
            @Nullable ProbeStamp ownProof,
            @Nullable ProbeStamp ownSerialProof,
            @Nullable ProbeStamp ownCompleteProof) {
        static StatusKey fromGroup(SegmentGroup group) {
            GateStatus status = group.getGateStatus();
            StreamProof streamProof = status.isReady() ? group.getSubscription().getStreamProof() : null;
            return streamProof == null
                    ? new StatusKey(
                            status.condition(),
                            null,
                            status.oldestProof(),
                            status.oldestSerialProof(),
                            status.oldestCompleteProof())
                    : new StatusKey(status.condition(), streamProof, null, null, null);
        }

        GateStatus getStatus(int baseRange) {
            return streamProof == null
                    ? new GateStatus(condition, baseRange, ownProof, ownSerialProof, ownCompleteProof)
                    : new GateStatus(condition, baseRange, streamProof.getStamp());
        }
    }

    private record IndexEntry(StatusIndex index, StatusKey key) {}

    /** The base ranges of the groups that have the same view ranges, by status. */
    private static final class StatusIndex {
        final BitSet viewRanges;
        final Map<StatusKey, BitSet> baseRangesByStatus = new LinkedHashMap<>();

        StatusIndex(BitSet viewRanges) {
            this.viewRanges = viewRanges;
        }

        GateStatus computeStatus(IntPredicate isIncluded) {
            GateStatus status = GateStatus.NO_SEGMENTS;
            for (Map.Entry<StatusKey, BitSet> entry : baseRangesByStatus.entrySet()) {
                int baseRange = entry.getValue().nextSetBit(0);
                while (baseRange >= 0 && !isIncluded.test(baseRange)) {
                    baseRange = entry.getValue().nextSetBit(baseRange + 1);
                }
                status = baseRange < 0 ? status : status.combine(entry.getKey().getStatus(baseRange));
            }
            return status;
        }
    }

    GateSummary(BitSet heldRanges, Collection<IncomingFeed> feeds) {
        this.heldRanges = heldRanges;
        this.changedFeeds = new LinkedHashSet<>(feeds);
    }

    /** Makes the next {@link #computeState} read the groups of {@code feed} again. */
    void markFeedChanged(IncomingFeed feed) {
        changedFeeds.add(feed);
    }

    GateState computeState() {
        if (!changedFeeds.isEmpty()) {
            changedFeeds.forEach(this::updateFeed);
            changedFeeds = new LinkedHashSet<>(); // Clearing costs as much as the set's largest size so far.
        }
        Map<Integer, GateStatus> exceptions = new HashMap<>();
        indexesByViewRanges.forEach((ranges, index) -> {
            GateStatus status = index.computeStatus(_ -> true);
            ranges.stream().forEach(range -> exceptions.merge(range, status, GateStatus::combine));
        });
        return new GateState(heldRanges, common.computeStatus(_ -> true), exceptions);
    }

    /** Returns the status of the first held view range as of {@link #computeState}, but only from the base ranges that match {@code isIncluded}. */
    GateStatus sampleWorstStatus(IntPredicate isIncluded) {
        return streamSampledIndexes()
                .map(index -> index.computeStatus(isIncluded))
                .reduce(GateStatus.NO_SEGMENTS, GateStatus::combine);
    }

    /** Like {@link #sampleWorstStatus}, but without the worse half of those base ranges. */
    GateStatus sampleMedianStatus(IntPredicate isIncluded, Clock clock) {
        record StatusCount(GateStatus status, long ageNanos, long rangeCount) {}
        List<StatusCount> counts = new ArrayList<>();
        streamSampledIndexes()
                .forEach(index -> index.baseRangesByStatus.forEach((key, baseRanges) -> {
                    GateStatus status = key.getStatus(baseRanges.nextSetBit(0));
                    counts.add(new StatusCount(
                            status,
                            status.computeProofAgeNanos(clock),
                            baseRanges.stream().filter(isIncluded).count()));
                }));
        counts.sort(Comparator.comparing((StatusCount count) -> count.status().condition())
                .thenComparingLong(StatusCount::ageNanos));
        long remainingCount = counts.stream().mapToLong(StatusCount::rangeCount).sum() / 2;
        for (StatusCount count : counts.reversed()) {
            remainingCount -= count.rangeCount();
            if (remainingCount < 0) {
                return count.status();
            }
        }
        return GateStatus.NO_SEGMENTS;
    }

    private Stream<StatusIndex> streamSampledIndexes() {
        int viewRange = Math.max(0, heldRanges.nextSetBit(0));
        return Stream.concat(
                Stream.of(common),
                indexesByViewRanges.values().stream().filter(index -> index.viewRanges.get(viewRange)));
    }

    private void updateFeed(IncomingFeed feed) {
        int baseRange = feed.getBaseRange();
        for (IndexEntry entry : entriesByBaseRange.getOrDefault(baseRange, List.of())) {
            removeEntry(entry, baseRange);
        }
        List<IndexEntry> entries = new ArrayList<>(feed.getGroups().size());
        for (SegmentGroup group : feed.getGroups()) {
            StatusIndex index = feed.getGroups().size() == 1 ? common : getOrCreateIndex(group.getViewRanges());
            StatusKey key = StatusKey.fromGroup(group);
            index.baseRangesByStatus.computeIfAbsent(key, _ -> new BitSet()).set(baseRange);
            entries.add(new IndexEntry(index, key));
        }
        entriesByBaseRange.put(baseRange, entries);
    }

    private StatusIndex getOrCreateIndex(BitSet viewRanges) {
        StatusIndex index = indexesByViewRanges.get(viewRanges);
        if (index == null) {
            index = new StatusIndex((BitSet) viewRanges.clone()); // The group changes its own set.
            indexesByViewRanges.put(index.viewRanges, index);
        }
        return index;
    }

    private void removeEntry(IndexEntry entry, int baseRange) {
        StatusIndex index = entry.index();
        BitSet baseRanges = requireNonNull(index.baseRangesByStatus.get(entry.key()));
        baseRanges.clear(baseRange);
        if (baseRanges.isEmpty()) {
            index.baseRangesByStatus.remove(entry.key());
        }
        if (index.baseRangesByStatus.isEmpty()) {
            indexesByViewRanges.remove(index.viewRanges, index);
        }
    }
}
