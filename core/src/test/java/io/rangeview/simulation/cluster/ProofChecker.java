package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.codec.ByteReader;
import io.rangeview.runtime.Clock;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.image.ImageKeys;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.subscriber.IncomingFeed;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Checks invariants I8 and I13 from outside the protocol: whenever a gate claims the stamp t for a view range, each of its stored
 * segments is exact, and its cursor is past every change that any base replica had applied before t. That is stricter than the
 * promise, which concerns acknowledged writes. It needs no read, so it also finds a proof that is wrong by a millisecond.
 */
public final class ProofChecker {
    private final SimulatedCluster cluster;
    private final RangeLayout layout;
    private final SplittableRandom random = new SplittableRandom(1);
    /** For each segment, the log indexes that change it, with the time at which a replica first applied each. */
    private final Map<Segment, NavigableMap<Long, Long>> applyNanosBySegment = new HashMap<>();
    /** The base ranges whose log has been replaced, so that an index no longer names one change. */
    private final BitSet overriddenRanges = new BitSet();

    private boolean ignoresDamage;
    private long checkCount;

    private record Segment(int viewId, int baseRange, int viewRange) {}

    ProofChecker(SimulatedCluster cluster, RangeLayout layout) {
        this.cluster = cluster;
        this.layout = layout;
    }

    /** Enables the check in a cluster without a history, which counts as damaged. The test must damage no base row. */
    public void ignoreDamage() {
        ignoresDamage = true;
    }

    /** Returns how many open gates were checked. */
    public long getCheckCount() {
        return checkCount;
    }

    void recordBaseWrites(Machine machine, WriteSet writes) {
        if (!isEnabled() || machine.isSkipInjected()) {
            return;
        }
        for (WriteSet.Operation operation : writes.getOperations()) {
            if (operation instanceof WriteSet.Put put
                    && put.family() == Family.CHANGE_LOG
                    && !ImageKeys.isImageKey(put.key())) {
                int baseRange = layout.getRange(new ByteReader(put.key()).readLong() ^ Long.MIN_VALUE);
                markIfOverridden(machine.getMetadata(), baseRange);
                recordChanges(baseRange, ChangeLogRecord.decode(put.value()));
            }
        }
    }

    /** Checks one random view range of the machine, whose gate has just published a state. */
    void checkGate(Machine machine, ViewGate gate, Clock clock) {
        List<Table> views = machine.getMetadata().schema().getViews();
        if (!isEnabled() || views.isEmpty()) {
            return;
        }
        int viewId = views.get(random.nextInt(views.size())).id();
        int viewRange = random.nextInt(layout.rangeCount());
        GateStatus status = gate.getStatus(viewId, viewRange);
        if (!status.isReady() || status.oldestProof() == null) {
            return;
        }
        checkCount++;
        long ageNanos = clock.getMonotonicNanos() - status.oldestProof().monotonicNanos();
        long stampNanos = cluster.getSimulator().getNowNanos() - ageNanos;
        for (IncomingFeed feed : IncomingFeed.loadFeeds(machine.getDisk().getViewStore(), layout, viewId, viewId)) {
            markIfOverridden(machine.getMetadata(), feed.getBaseRange());
            if (!overriddenRanges.get(feed.getBaseRange())) {
                checkSegment(machine, new Segment(viewId, feed.getBaseRange(), viewRange), feed, stampNanos);
            }
        }
    }

    private boolean isEnabled() {
        return ignoresDamage || !cluster.wasDamagedSince(0);
    }

    private void markIfOverridden(ClusterMetadata metadata, int baseRange) {
        if (!metadata.ranges().isEmpty() && metadata.ranges().get(baseRange).epoch() > 0) {
            overriddenRanges.set(baseRange);
        }
    }

    private void recordChanges(int baseRange, ChangeLogRecord record) {
        for (long index = record.firstIndex(); index <= record.getLastIndex(); index++) {
            for (RowChange rowChange : record.getEntry(index).rowChanges()) {
                for (SegmentChange change : rowChange.segmentChanges()) {
                    applyNanosBySegment
                            .computeIfAbsent(
                                    new Segment(change.viewId(), baseRange, change.viewRange()), _ -> new TreeMap<>())
                            .putIfAbsent(index, cluster.getSimulator().getNowNanos());
                }
            }
        }
    }

    private void checkSegment(Machine machine, Segment segment, IncomingFeed feed, long stampNanos) {
        FeedPosition position = feed.findPosition(segment.viewRange());
        if (position == null || !position.isExact()) {
            throw new AssertionError(machine + " opened its gate although " + segment + " is stored at " + position);
        }
        Map.Entry<Long, Long> missingChange = applyNanosBySegment
                .getOrDefault(segment, Collections.emptyNavigableMap())
                .higherEntry(position.cursor());
        if (missingChange != null && missingChange.getValue() < stampNanos) {
            throw new AssertionError(machine + " claims a proof of " + stampNanos + " ns for " + segment + " at cursor "
                    + position.cursor() + ", but lacks index " + missingChange.getKey() + ", which was applied at "
                    + missingChange.getValue() + " ns");
        }
    }
}
