package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.ViewLags;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.storage.Store;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.paging.FrameRecorders;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.FrameRows;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.StreamEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a frame's rows and its group's new position to the same batch of the {@link ViewWriter}, and counts them. */
final class FrameWriter {
    /** A copy's rows are deferred once a frame has this fraction of a flush period. A smaller view is ready one flush sooner, and stays cached. */
    private static final int MIN_DEFERRED_FRAME_DIVISOR = 8192;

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
        if (frame.position().state() == SegmentState.COMPLETE && group.hasDeferredRows()) {
            throw new IllegalStateException("view " + group.getFeed().getViewId()
                    + ": a segment cannot be complete while the store may hide its rows");
        }
        if (frame.position().state() == SegmentState.COPYING && canDeferRows(group, frame)) {
            group.addDeferredFrame();
            frame.mutations().visitRows(bulkRow -> writer.addDeferrableRow(group.getFeed(), bulkRow));
        } else {
            group.divertStagedRows(frame.mutations()).visitRows(bulkRow -> writer.addRow(group.getFeed(), bulkRow));
        }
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

    /** Returns whether {@code frame} ends a copy, and needs {@link #writeLastRows} instead of {@link #writeBulkFrame}. */
    boolean needsFlushBeforeCompletion(SegmentGroup group, StreamEvent.Frame frame) {
        return frame.kind() == FrameKind.COPY
                && frame.position().state() == SegmentState.COMPLETE
                && (group.hasDeferredRows() || (canDeferRows(group, frame) && findEndKey(group) != null));
    }

    /**
     * Writes the rows of a copy's last frame, with a checkpoint at the end of the base range, and returns the frame that remains. The source has
     * checked the copy's digest, so that checkpoint needs none. {@code callback} runs once all the group's rows are visible.
     */
    StreamEvent.Frame writeLastRows(SegmentGroup group, StreamEvent.Frame frame, Runnable callback) {
        StreamEvent.Frame remainingFrame = frame;
        byte[] endKey = findEndKey(group);
        if (endKey != null) {
            FeedPosition end = frame.position();
            var checkpoint =
                    new FeedPosition(SegmentState.COPYING, end.cursor(), end.highWaterMark(), end.chain(), endKey);
            writeBulkFrame(
                    group,
                    new StreamEvent.Frame(
                            frame.feedNumber(),
                            FrameKind.COPY,
                            frame.fromCursor(),
                            checkpoint,
                            0,
                            frame.mutations(),
                            List.of()),
                    () -> {});
            remainingFrame = new StreamEvent.Frame(frame.feedNumber(), FrameKind.COPY, end.cursor(), end, 0, List.of());
        }

        Runnable release = group.holdCompletion();
        checkpointer.flushSoon(() -> {
            release.run();
            callback.run();
        });
        checkpointer.recordCompletedTask();
        return remainingFrame;
    }

    private boolean canDeferRows(SegmentGroup group, StreamEvent.Frame frame) {
        return group.getStaging() == null
                && frame.mutations().getRowBytes() >= store.getBulkWriteBytes() / MIN_DEFERRED_FRAME_DIVISOR
                && store.getNextFlushNumber() > group.getClearingFlushNumber();
    }

    /** Returns null if the view is dropped, or copies partial rows instead of base rows. */
    private byte @Nullable [] findEndKey(SegmentGroup group) {
        ClusterMetadata metadata = environment.getMetadata();
        Table view = metadata.schema().findTable(group.getFeed().getViewId());
        return view == null || view.isAggregateView()
                ? null
                : RowKeys.getKeyRange(
                                requireNonNull(view.view()).baseTableId(),
                                metadata.getLayout(),
                                group.getFeed().getBaseRange())
                        .end();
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
