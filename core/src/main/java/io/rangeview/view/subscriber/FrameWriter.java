package io.rangeview.view.subscriber;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.ViewLags;
import io.rangeview.storage.Store;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.paging.FrameRecorders;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.FrameRows;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.StreamEvent;
import java.util.ArrayList;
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

    /** The frames of the batch with {@link #batchNumber}, which share one callback. */
    private List<WrittenFrame> batchFrames = List.of();

    private long batchNumber = -1;
    private boolean usesPositionPages;

    /** @param liveRowCount the stored rows of a live frame */
    private record WrittenFrame(IncomingFeed feed, BitSet viewRanges, StreamEvent.Frame frame, int liveRowCount) {}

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
        FrameRows rows = group.divertStagedRows(frame.mutations());
        IncomingFeed feed = group.getFeed();
        group.setPosition(frame.position());
        if (usesPositionPages()) {
            writer.markPositionChanged(group, frame.position());
        } else {
            writer.markFeedChanged(feed);
        }
        rows.visitRows(liveRow -> {
            moveDetector.recordLiveRow(feed, liveRow);
            writer.addRow(feed, liveRow);
            environment.statistics().recordViewWrite(liveRow.getKey());
        });
        writer.recordLiveRows(queuedNanos);
        recordFrameAfterWrite(group, frame, rows.getRowCount());
    }

    private boolean usesPositionPages() {
        usesPositionPages =
                usesPositionPages || environment.getMetadata().features().activeVersion() >= FeatureVersions.DATA_PATH;
        return usesPositionPages;
    }

    /** A recorder reads the view ranges only of a frame without log indexes, so the others need no copy of them. */
    private void recordFrameAfterWrite(SegmentGroup group, StreamEvent.Frame frame, int liveRowCount) {
        if (batchNumber != writer.getBatchNumber()) {
            batchNumber = writer.getBatchNumber();
            List<WrittenFrame> frames = new ArrayList<>();
            batchFrames = frames;
            writer.runAfterWrite(() -> recordFrames(frames));
        }
        BitSet viewRanges =
                frame.logIndexes().isEmpty() ? (BitSet) group.getViewRanges().clone() : group.getViewRanges();
        batchFrames.add(new WrittenFrame(group.getFeed(), viewRanges, frame, liveRowCount));
    }

    private void recordFrames(List<WrittenFrame> frames) {
        for (WrittenFrame written : frames) {
            int viewId = written.feed().getViewId();
            StreamEvent.Frame frame = written.frame();
            if (frame.kind() == FrameKind.LIVE) {
                viewLags.recordRows(
                        viewId, written.liveRowCount(), frame.writeTimeMicros(), writer.getWriteEndMicros());
            }
            recorders.recordFrame(viewId, written.feed().getBaseRange(), written.viewRanges(), frame);
        }
        frames.clear();
    }

    /** Writes a copy or catch-up frame, and runs {@code acknowledgement} once the shard is ready for its successor. */
    void writeBulkFrame(SegmentGroup group, StreamEvent.Frame frame, Runnable acknowledgement) {
        if (group.getPosition().isExact() && !frame.position().isExact()) {
            writer.markGateChanged(group.getFeed());
        } else if (group.getState() != frame.position().state()
                || frame.position().isExact()) {
            writer.markGateOutdated(group.getFeed());
        }
        writer.markFeedChanged(group.getFeed());
        group.divertStagedRows(frame.mutations()).visitRows(bulkRow -> writer.addRow(group.getFeed(), bulkRow));
        recordFrameAfterWrite(group, frame, 0);
        group.skipTo(frame.position());
        int rowCount = frame.mutations().getRowCount();
        if (frame.kind() == FrameKind.CATCH_UP) {
            moveDetector.recordCatchUpRows(group.getFeed(), frame.mutations().toMutations());
            counters.add(Counters.Counter.CATCH_UP_ROWS, rowCount);
            writer.runAfterWrite(acknowledgement);
            return;
        }
        long byteCount = frame.mutations().getRowBytes();
        recordCopyProgress(group, rowCount, byteCount);
        writer.runAfterWrite(() -> environment
                .budget()
                .paceWrite(MaintenancePriority.REBUILD, store, byteCount, rowCount, acknowledgement));
    }

    private void recordCopyProgress(SegmentGroup group, int rowCount, long byteCount) {
        group.addCopiedRows(rowCount);
        checkpointer.recordProgress();
        counters.add(Counters.Counter.COPIED_VIEW_ROWS, rowCount);
        counters.add(Counters.Counter.COPIED_VIEW_BYTES, byteCount);
        if (group.getState() == SegmentState.COMPLETE) {
            counters.increment(Counters.Counter.COMPLETED_TASKS);
            checkpointer.recordCompletedTask();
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
