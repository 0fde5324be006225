package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.runtime.Clock;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.Lane;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.RejectionCause;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamRequest;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Applies the events of one shard's streams to their groups, and returns their credit once they are stored. Credit bounds
 * what arrives, so nothing is discarded for lack of memory.
 *
 * <p>Live events join the writer's next batch at once. Bulk messages wait in a queue, and each batch takes only a few, so
 * that a live row waits for little of a copy. A waiting frame has not changed its group's position (invariant I7).
 *
 * <p>The store may hide copied rows until their flush. So the frame that completes such a copy is held until then, with the feed's later frames
 * and their credit. No complete segment has a hidden row.
 */
final class EventApplier {
    private static final long BULK_BYTES_PER_BATCH = 256 << 10;

    private final Clock clock;
    private final ViewWriter writer;
    private final FrameWriter frameWriter;
    private final FeedConsumer consumer;
    private final Listener listener;
    private final ArrayDeque<BulkMessage> bulkQueue = new ArrayDeque<>();
    private final Map<FeedId, List<StreamEvent.Frame>> heldFramesByFeed = new HashMap<>();
    private boolean isStoringBulk;

    /** The events that may change a group's source, or the gate. */
    interface Listener {
        void handleLiveFeed(SegmentGroup group);

        void handleProof();

        void handleRejection(SegmentGroup group, RejectionCause cause);

        /** Reports an event that contradicts the state of {@code stream}, of which no later event may be applied. */
        void handleInvalidEvent(IncomingStream stream);
    }

    private record BulkMessage(IncomingStream stream, SubscriberMessage message) {}

    private record FeedId(IncomingStream stream, int feedNumber) {}

    EventApplier(Clock clock, ViewWriter writer, FrameWriter frameWriter, FeedConsumer consumer, Listener listener) {
        this.clock = clock;
        this.writer = writer;
        this.frameWriter = frameWriter;
        this.consumer = consumer;
        this.listener = listener;
    }

    /** Takes the next message of its lane. */
    void addMessage(IncomingStream stream, SubscriberMessage message) {
        if (message.lane() == Lane.BULK) {
            bulkQueue.addLast(new BulkMessage(stream, message));
            applyBulkMessages();
            return;
        }
        long queuedNanos = TimeUnit.MILLISECONDS.toNanos(message.lagMillis());
        for (StreamEvent event : message.events()) {
            if (!applyLiveEvent(stream, event, queuedNanos)) {
                listener.handleInvalidEvent(stream);
                return;
            }
        }
        returnCreditAfterWrite(stream, Lane.LIVE, message.getByteCount());
    }

    /** Returns whether the event was valid. One for a feed that this node has left is ignored. */
    private boolean applyLiveEvent(IncomingStream stream, StreamEvent event, long queuedNanos) {
        return switch (event) {
            case StreamEvent.Frame frame -> applyLiveFrame(stream, frame, queuedNanos);
            case StreamEvent.Queued(int feedNumber) -> markQueued(stream, feedNumber);
            case StreamEvent.Start start -> applyStart(stream, start);
            case StreamEvent.Live(int feedNumber) -> markLive(stream, feedNumber);
            case StreamEvent.Rejection(int feedNumber, RejectionCause cause) -> {
                SegmentGroup group = stream.findGroup(feedNumber);
                if (group != null) {
                    listener.handleRejection(group, cause);
                }
                yield true;
            }
            case StreamEvent.Cursors cursors -> {
                advanceCursors(stream, cursors);
                yield true;
            }
            case StreamEvent.Proof proof -> applyProof(stream, proof);
            case StreamEvent.PartialProof proof -> applyPartialProof(stream, proof);
        };
    }

    private boolean applyLiveFrame(IncomingStream stream, StreamEvent.Frame frame, long queuedNanos) {
        SegmentGroup group = stream.findGroup(frame.feedNumber());
        if (group == null) {
            return true;
        }
        boolean isValid =
                frame.kind() == FrameKind.LIVE && group.getSubscription().isLive() && group.canApply(frame);
        if (isValid) {
            frameWriter.writeLiveFrame(group, frame, queuedNanos);
        }
        return isValid;
    }

    private static boolean markQueued(IncomingStream stream, int feedNumber) {
        SegmentGroup group = stream.findGroup(feedNumber);
        if (group == null) {
            return true;
        }
        boolean isValid = !group.getSubscription().isLive();
        if (isValid) {
            group.getSubscription().markQueued();
        }
        return isValid;
    }

    private static boolean applyStart(IncomingStream stream, StreamEvent.Start start) {
        SegmentGroup group = stream.findGroup(start.feedNumber());
        if (group == null) {
            return true;
        }
        boolean isValid = group.getState() == SegmentState.AWAITING_PEER
                && start.position().isExact();
        if (isValid) {
            group.skipTo(start.position());
        }
        return isValid;
    }

    private boolean markLive(IncomingStream stream, int feedNumber) {
        SegmentGroup group = stream.findGroup(feedNumber);
        if (group == null) {
            return true;
        }
        boolean isValid =
                !group.getSubscription().isLive() && group.getPosition().isExact();
        if (isValid) {
            stream.markLive(group);
            listener.handleLiveFeed(group);
        }
        return isValid;
    }

    private void advanceCursors(IncomingStream stream, StreamEvent.Cursors event) {
        Map<Integer, FeedPosition> positionsByBaseRange = new HashMap<>();
        for (StreamEvent.RangeCursor cursor : event.cursors()) {
            positionsByBaseRange.put(cursor.baseRange(), FeedPosition.createExact(cursor.index(), cursor.chain()));
        }
        Set<IncomingFeed> advancedFeeds = new LinkedHashSet<>();
        for (SegmentGroup group : stream.listGroups()) {
            FeedPosition position = positionsByBaseRange.get(group.getFeed().getBaseRange());
            if (position != null && group.advanceCursor(position)) {
                advancedFeeds.add(group.getFeed());
            }
        }
        for (IncomingFeed feed : advancedFeeds) {
            writer.markCursorAdvanced(feed);
            consumer.mergeGroups(feed);
        }
    }

    private boolean applyProof(IncomingStream stream, StreamEvent.Proof proof) {
        // A stamp from the future would pass the gate, and outrank every later proof.
        boolean isValid = !proof.stamp().isAfter(ProbeStamp.readClock(clock));
        if (isValid) {
            stream.addProof(proof);
            writer.getGatePublisher().addLeaderlessRanges(proof.leaderlessBaseRanges());
            listener.handleProof();
        }
        return isValid;
    }

    private boolean applyPartialProof(IncomingStream stream, StreamEvent.PartialProof proof) {
        ProbeStamp provenStamp = stream.getProvenStamp();
        boolean isValid = provenStamp != null && !proof.stamp().isAfter(provenStamp);
        if (isValid) {
            stream.addPartialProof(proof);
            listener.handleProof();
        }
        return isValid;
    }

    private void applyBulkMessages() {
        if (isStoringBulk || bulkQueue.isEmpty()) {
            return;
        }
        isStoringBulk = true;
        long byteCount = 0;
        while (byteCount < BULK_BYTES_PER_BATCH && !bulkQueue.isEmpty()) {
            BulkMessage next = bulkQueue.removeFirst();
            byteCount += next.message().getByteCount();
            applyBulkEvents(next.stream(), next.message().events());
        }
        writer.runAfterWrite(() -> {
            isStoringBulk = false;
            applyBulkMessages();
        });
    }

    private void applyBulkEvents(IncomingStream stream, List<? extends StreamEvent> events) {
        long storedBytes = 0;
        for (StreamEvent event : events) {
            if (!(event instanceof StreamEvent.Frame frame) || frame.kind() == FrameKind.LIVE) {
                listener.handleInvalidEvent(stream);
                return;
            }
            SegmentGroup group = stream.findGroup(frame.feedNumber());
            List<StreamEvent.Frame> heldFrames = heldFramesByFeed.get(new FeedId(stream, frame.feedNumber()));
            if (group == null) {
                storedBytes += frame.getByteCount();
            } else if (heldFrames != null) {
                heldFrames.add(frame);
            } else if (group.getSubscription().isLive() || !group.canApply(frame)) {
                listener.handleInvalidEvent(stream);
                return;
            } else {
                storedBytes += applyBulkFrame(stream, group, frame);
            }
        }
        returnCreditAfterWrite(stream, Lane.BULK, storedBytes);
    }

    /** Returns the credit of the part of {@code frame} that it has not held. */
    private long applyBulkFrame(IncomingStream stream, SegmentGroup group, StreamEvent.Frame frame) {
        group.getSubscription().recordBulkFrame(clock.getMonotonicNanos());
        if (frameWriter.needsFlushBeforeCompletion(group, frame)) {
            FeedId feedId = new FeedId(stream, frame.feedNumber());
            StreamEvent.Frame remainingFrame = frameWriter.writeLastRows(
                    group, frame, () -> applyBulkEvents(stream, requireNonNull(heldFramesByFeed.remove(feedId))));
            heldFramesByFeed.put(feedId, new ArrayList<>(List.of(remainingFrame)));
            return frame.getByteCount() - remainingFrame.getByteCount();
        }

        StreamRequest acknowledgement = new StreamRequest.Acknowledgement(frame.feedNumber());
        // Reads wait for the end of a catch-up. A copy has further frames and tasks to send meanwhile.
        Consumer<StreamRequest> sender = frame.kind() == FrameKind.COPY ? stream::sendDeferrable : stream::sendRequest;
        frameWriter.writeBulkFrame(group, frame, () -> sender.accept(acknowledgement));
        return frame.getByteCount();
    }

    private void returnCreditAfterWrite(IncomingStream stream, Lane lane, long byteCount) {
        writer.runAfterWrite(() -> stream.returnCredit(lane, byteCount));
    }
}
