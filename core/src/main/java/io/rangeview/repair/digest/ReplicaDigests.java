package io.rangeview.repair.digest;

import io.rangeview.table.changelog.ChangeLogRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The segment digests of one base replica, kept current in memory. Only the shard's event loop calls it.
 *
 * <p>Invariant: {@code current} holds the digests at the applied index. The digest at an earlier index is that one minus
 * the segment's later deltas.
 */
public final class ReplicaDigests {
    private final DeltaHistory history;
    private final List<Tracker> trackers = new ArrayList<>();
    private @Nullable Tracker current;

    /** The sums of the deltas after {@code afterIndex}, to which a scrub adds the digests at that index. */
    public static final class Tracker {
        private final long afterIndex;
        private final SegmentDigests sums;

        private Tracker(long afterIndex, SegmentDigests sums) {
            this.afterIndex = afterIndex;
            this.sums = sums;
        }

        private void addDelta(long index, int viewId, int viewRange, long delta) {
            if (index > afterIndex) {
                sums.addDelta(viewId, viewRange, delta);
            }
        }
    }

    /** Starts without digests. From now on, every batch after {@code appliedIndex} must reach {@link #addRecord}. */
    public ReplicaDigests(long appliedIndex, int historyCapacity) {
        this.history = new DeltaHistory(appliedIndex, historyCapacity);
    }

    public void addRecord(ChangeLogRecord record) {
        DeltaVisitor visitor = this::addDelta;
        for (long index = record.firstIndex(); index <= record.getLastIndex(); index++) {
            visitor.visitEntry(index, record.getEntry(index));
        }
    }

    /**
     * Starts to add the deltas after a scrub's {@code snapshotIndex}, which may be ahead of the applied index, to {@code
     * zeroDigests}. Returns null if some have already left the history.
     */
    public @Nullable Tracker startTracking(long snapshotIndex, SegmentDigests zeroDigests) {
        if (snapshotIndex < history.getStartIndex()) {
            return null;
        }
        Tracker tracker = new Tracker(snapshotIndex, zeroDigests);
        history.visitDeltas(snapshotIndex, tracker::addDelta);
        trackers.add(tracker);
        return tracker;
    }

    /**
     * Ends a scrub, whose snapshot index the replica has applied.
     *
     * @param scrubbedDigests the digests at that index, or null if the rows are not confirmed; the replica then has none
     */
    public void finishTracking(Tracker tracker, @Nullable SegmentDigests scrubbedDigests) {
        trackers.remove(current);
        if (scrubbedDigests == null) {
            trackers.remove(tracker);
            current = null;
        } else {
            tracker.sums.addAll(scrubbedDigests);
            current = tracker;
        }
    }

    /** Returns the lowest index that {@link #computeDigests} accepts. */
    long getOldestIndex() {
        return history.getStartIndex();
    }

    /** Returns the selected digests at an applied {@code index}, or null if no clean scrub has covered their view. */
    long @Nullable [] computeDigests(SegmentSelection selection, long index) {
        long[] currentDigests = current == null ? null : current.sums.findDigests(selection.getViewId());
        if (currentDigests == null) {
            return null;
        }
        long[] digests = selection.selectDigests(currentDigests);
        history.visitDeltas(index, selection.createAccumulator(digests, -1));
        return digests;
    }

    private void addDelta(long index, int viewId, int viewRange, long delta) {
        history.addDelta(index, viewId, viewRange, delta);
        for (int trackerIndex = 0; trackerIndex < trackers.size(); trackerIndex++) {
            trackers.get(trackerIndex).addDelta(index, viewId, viewRange, delta);
        }
    }
}
