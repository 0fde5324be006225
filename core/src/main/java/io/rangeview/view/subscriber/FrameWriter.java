package io.rangeview.view.subscriber;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.ViewLags;
import io.rangeview.storage.Store;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.paging.FrameRecorders;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.StreamEvent;
import java.util.BitSet;
import java.util.List;

/** Gives a frame's rows and its group's new position to the same batch of the {@link ViewWriter}, and counts them. */
final class FrameWriter {
    private final SubscriberEnvironment environment;
    private final Counters counters;
    private final ViewLags viewLags;
    private final Store store;
    private final ViewWriter writer;
    private final BuildCheckpointer checkpointer;
    private final MoveDetector moveDetector;
    private final FrameRecorders recorders;

    FrameWriter(
            SubscriberEnvironment environment,
            Store store,
            ViewWriter writer,
            BuildCheckpointer checkpointer,
            ViewGate gate) {
        this.environment = environment;
        this.counters = environment.counters();
        this.viewLags = environment.statistics().getViewLags();
        this.store = store;
        this.writer = writer;
        this.checkpointer = checkpointer;
        this.moveDetector =
                new MoveDetector(environment, gate.getMoveHistory(), new RecentDeletes(gate.getMoveHistory()));
        this.recorders = gate.getFrameRecorders();
    }

    /** Writes a live frame that {@link SegmentGroup#canApply} allows, and that has waited {@code queuedNanos} at its source. */
    void writeLiveFrame(SegmentGroup group, StreamEvent.Frame frame, long queuedNanos) {
        List<RowMutation> rows = group.divertStagedRows(frame.mutations());
        group.setPosition(frame.position());
        moveDetector.recordLiveRows(group.getFeed(), rows);
        writeRows(group, rows);
        writer.recordLiveRows(queuedNanos);
        environment.statistics().recordViewWrites(rows, RowMutation::key);
        recordLagAfterWrite(group.getFeed().getViewId(), frame.writeTimeMicros(), rows.size());
        recordFrameAfterWrite(group, frame);
    }

    private void recordLagAfterWrite(int viewId, long writeTimeMicros, int rowCount) {
        writer.runAfterWrite(() -> viewLags.recordRows(viewId, rowCount, writeTimeMicros, writer.getWriteEndMicros()));
    }

    /** A recorder reads the view ranges only of a frame without log indexes, so the others need no copy of them. */
    private void recordFrameAfterWrite(SegmentGroup group, StreamEvent.Frame frame) {
        IncomingFeed feed = group.getFeed();
        BitSet viewRanges =
                frame.logIndexes().isEmpty() ? (BitSet) group.getViewRanges().clone() : group.getViewRanges();
        writer.runAfterWrite(() -> recorders.recordFrame(feed.getViewId(), feed.getBaseRange(), viewRanges, frame));
    }

    /** Writes a copy or catch-up frame, and runs {@code acknowledgement} once the shard is ready for its successor. */
    void writeBulkFrame(SegmentGroup group, StreamEvent.Frame frame, Runnable acknowledgement) {
        if (group.getPosition().isExact() && !frame.position().isExact()) {
            writer.markGateChanged(group.getFeed());
        } else if (group.getState() != frame.position().state()
                || frame.position().isExact()) {
            writer.markGateOutdated(group.getFeed());
        }
        writeRows(group, group.divertStagedRows(frame.mutations()));
        recordFrameAfterWrite(group, frame);
        group.skipTo(frame.position());
        int rowCount = frame.mutations().size();
        if (frame.kind() == FrameKind.CATCH_UP) {
            moveDetector.recordCatchUpRows(group.getFeed(), frame.mutations());
            counters.add(Counters.Counter.CATCH_UP_ROWS, rowCount);
            writer.runAfterWrite(acknowledgement);
            return;
        }
        long byteCount = frame.countRowBytes();
        recordCopyProgress(group, rowCount, byteCount);
        writer.runAfterWrite(() -> environment
                .budget()
                .paceWrite(MaintenancePriority.REBUILD, store, byteCount, rowCount, acknowledgement));
    }

    private void writeRows(SegmentGroup group, List<RowMutation> rows) {
        writer.markFeedChanged(group.getFeed());
        writer.addMutations(group.getFeed(), rows);
    }

    private void recordCopyProgress(SegmentGroup group, int rowCount, long byteCount) {
        group.addCopiedRows(rowCount);
        checkpointer.recordProgress();
        counters.add(Counters.Counter.COPIED_VIEW_ROWS, rowCount);
        counters.add(Counters.Counter.COPIED_VIEW_BYTES, byteCount);
        if (group.getState() == SegmentState.COMPLETE) {
            counters.increment(Counters.Counter.COMPLETED_TASKS);
            if (group.hasUnreportedDrift()) {
                environment
                        .metadataService()
                        .submit(new MetadataCommand.ReportSegmentDrift(
                                environment.runtime().nodeId(),
                                group.getUnreportedSegmentCount(),
                                group.getCopiedRowCount()));
            }
        }
    }
}
