package io.rangeview.view.source;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.runtime.Clock;
import io.rangeview.table.apply.ViewDeltas;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameBuilder;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.FrameRows;
import io.rangeview.view.stream.PositionHolder;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * One feed at its source. It moves through the {@link Stage}s in order, may skip any, and never returns to an earlier one: a live
 * feed that cannot be given a delta is closed, and its subscriber joins again.
 */
final class OutgoingFeed {
    /** A catch-up divides its chunks into frames of about this size. */
    static final int MAX_FRAME_BYTES = 1 << 20;

    private static final int MAX_UNACKNOWLEDGED_FRAMES = 2;
    private static final int NO_BUILDER = -1;

    /** How often a copy without rows for this feed sends its checkpoint. */
    private static final long EMPTY_COPY_FRAME_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Clock clock;
    private final IntSupplier featureVersionSupplier;
    private final StreamSender sender;
    private final FrameBuilderPool builders;
    private final BaseReplica replica;
    private final int number;
    private final int viewId;
    private final BitSet viewRanges;
    private final List<Runnable> acknowledgementCallbacks = new ArrayList<>(0);
    private Stage stage = Stage.VALIDATING;
    private final PositionHolder position;
    private long subscriberCursor;

    /** The builder that has the deltas of the next live frame. */
    private int builderId = NO_BUILDER;

    private long openFrameMicros;

    private int unacknowledgedFrameCount;
    private long lastPacedFrameNanos;

    enum Stage {
        /** Waits until the replica has reached the high-water mark and its chain is known to match. */
        VALIDATING,
        /** Waits for the log entry that creates the view. */
        AWAITING_SCHEMA,
        /** Its view exists, and it waits for a position or for its first frames. A schema change must not resume it again. */
        ACCEPTED,
        COPYING,
        /** Takes catch-up frames, or waits until the subscriber has stored them, because live frames could overtake them. */
        CATCHING_UP,
        /** Has had every delta that its range has released. */
        LIVE,
        CLOSED
    }

    OutgoingFeed(
            Clock clock,
            IntSupplier featureVersionSupplier,
            StreamSender sender,
            FrameBuilderPool builders,
            BaseReplica replica,
            StreamRequest.Join join,
            StreamRequest.FeedStart start) {
        this.clock = clock;
        this.featureVersionSupplier = featureVersionSupplier;
        this.sender = sender;
        this.builders = builders;
        this.replica = replica;
        this.number = start.feedNumber();
        this.viewId = join.viewId();
        this.viewRanges = join.viewRanges();
        this.position = new PositionHolder(start.position());
        this.subscriberCursor = position.getCursor();
        this.lastPacedFrameNanos = clock.getMonotonicNanos();
    }

    int getNumber() {
        return number;
    }

    StreamSender getSender() {
        return sender;
    }

    BaseReplica getReplica() {
        return replica;
    }

    int getViewId() {
        return viewId;
    }

    /** Returns the subscribed view ranges, which nobody changes. */
    BitSet getViewRanges() {
        return viewRanges;
    }

    Stage getStage() {
        return stage;
    }

    /** Enters {@code nextStage}, and tells the subscriber if the feed has thereby been accepted or become live. */
    void advanceStage(Stage nextStage) {
        if (nextStage.compareTo(stage) < 0) {
            throw new IllegalStateException("feed " + number + " cannot return from " + stage + " to " + nextStage);
        }
        if (nextStage == Stage.LIVE) {
            sender.sendDeferrable(new StreamEvent.Live(number));
        } else if (stage == Stage.ACCEPTED && nextStage != Stage.CLOSED) {
            sender.sendDeferrable(new StreamEvent.Queued(number));
        }
        if (nextStage == Stage.CLOSED && builderId != NO_BUILDER) {
            closeOpenFrame();
        }
        stage = nextStage;
        runAcknowledgementCallbacks();
    }

    /** Returns the position from which the next frame continues. */
    FeedPosition getPosition() {
        return position.getPosition();
    }

    /** Returns the cursor that the subscriber has once it has applied every event sent so far. */
    long getSubscriberCursor() {
        return subscriberCursor;
    }

    /** Returns whether the subscriber is ready for another copy or catch-up frame. */
    boolean hasCredit() {
        return unacknowledgedFrameCount < MAX_UNACKNOWLEDGED_FRAMES && !sender.isBulkQueueFull();
    }

    boolean hasLackedCreditFor(long durationNanos) {
        return !hasCredit() && clock.getMonotonicNanos() - lastPacedFrameNanos >= durationNanos;
    }

    boolean hasUnacknowledgedFrames() {
        return unacknowledgedFrameCount > 0;
    }

    void acknowledgeFrame() {
        unacknowledgedFrameCount = Math.max(0, unacknowledgedFrameCount - 1);
        runAcknowledgementCallbacks();
    }

    /** Runs {@code callback} once the subscriber has stored all paced frames, or the feed is closed. */
    void runAfterAcknowledgement(Runnable callback) {
        acknowledgementCallbacks.add(callback);
        runAcknowledgementCallbacks();
    }

    private void runAcknowledgementCallbacks() {
        if (stage == Stage.CLOSED || !hasUnacknowledgedFrames()) {
            acknowledgementCallbacks.forEach(Runnable::run);
            acknowledgementCallbacks.clear();
        }
    }

    /** Adds a delta to the next live frame, and returns whether it is the first. */
    boolean addDelta(ViewDeltas.Cursor delta, long writeTimeMicros) {
        boolean isFirst = builderId == NO_BUILDER;
        if (isFirst) {
            builderId = builders.takeBuilder();
            openFrameMicros = writeTimeMicros;
            sender.addOpenFrames(1);
        }
        builders.getBuilder(builderId).addDelta(delta);
        return isFirst;
    }

    private void closeOpenFrame() {
        builders.returnBuilder(builderId);
        builderId = NO_BUILDER;
        sender.addOpenFrames(-1);
    }

    /** Sends the added deltas, which are all up to {@code newPosition}. */
    void sendLiveFrame(FeedPosition newPosition) {
        FrameBuilder frame = builders.getBuilder(builderId);
        StreamEvent event = new StreamEvent.Frame(
                number,
                FrameKind.LIVE,
                subscriberCursor,
                newPosition,
                openFrameMicros,
                frame.buildRows(),
                featureVersionSupplier.getAsInt() >= FeatureVersions.CORRECTED_APPLY
                        ? frame.buildLogIndexes()
                        : List.of());
        closeOpenFrame();
        sender.sendDeferrable(event);
        recordSentPosition(newPosition);
    }

    /** Sends a copy or catch-up frame, which uses up credit. Most copy frames without rows are left to the next frame. */
    void sendPacedFrame(FrameKind kind, FeedPosition newPosition, FrameRows mutations) {
        long nowNanos = clock.getMonotonicNanos();
        boolean isOnlyCheckpoint = mutations.isEmpty() && newPosition.checkpointKey() != null;
        if (isOnlyCheckpoint && nowNanos - lastPacedFrameNanos < EMPTY_COPY_FRAME_INTERVAL_NANOS) {
            position.setPosition(newPosition);
            return;
        }
        unacknowledgedFrameCount++;
        lastPacedFrameNanos = nowNanos;
        sender.sendBulk(new StreamEvent.Frame(number, kind, subscriberCursor, newPosition, 0, mutations, List.of()));
        recordSentPosition(newPosition);
    }

    /** Notes the position that the subscriber has once it has applied every event sent so far. */
    void recordSentPosition(FeedPosition newPosition) {
        position.setPosition(newPosition);
        subscriberCursor = newPosition.cursor();
    }
}
