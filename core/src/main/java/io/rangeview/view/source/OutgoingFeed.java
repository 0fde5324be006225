package io.rangeview.view.source;

import io.rangeview.table.replica.ShardContext;
import io.rangeview.table.row.RowMutation;
import io.rangeview.transport.Channel;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SourceMessage;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subscription at its source. It moves through the {@link Stage}s in order, may skip any, and returns from {@code
 * LIVE} to {@code CATCHING_UP} when the connection's queue is long or a live frame would be too large.
 */
final class OutgoingFeed {
    /** Only a catch-up can divide the mutations of one log entry into several frames, so it sends those above this size. */
    static final int MAX_FRAME_BYTES = 8 << 20;

    private static final int MAX_UNACKNOWLEDGED_FRAMES = 2;

    private final ShardContext context;
    private final long subscriberId;
    private final SourceMessage.Subscribe request;
    private final RangeSource source;
    /** The sequence numbers of the copy and catch-up frames that the subscriber has not stored yet. */
    private final ArrayDeque<Long> unacknowledgedFrames = new ArrayDeque<>(MAX_UNACKNOWLEDGED_FRAMES);

    private Stage stage = Stage.VALIDATING;
    private FeedPosition position;
    private long frameCount;
    private long dueIndex;
    private ProbeStamp latestStamp;
    private long lastProbeNanos;
    private long lastPacedFrameNanos;

    enum Stage {
        /** Waits until the replica has reached the high-water mark and its chain is known to match. */
        VALIDATING,
        /** Waits for the log entry that creates the view. */
        AWAITING_SCHEMA,
        COPYING,
        CATCHING_UP,
        LIVE,
        CLOSED
    }

    OutgoingFeed(ShardContext context, long subscriberId, SourceMessage.Subscribe request, RangeSource source) {
        this.context = context;
        this.subscriberId = subscriberId;
        this.request = request;
        this.source = source;
        this.position = request.position();
        this.latestStamp = request.stamp();
        this.lastProbeNanos = context.getNowNanos();
    }

    long getId() {
        return request.subscriptionId();
    }

    long getSubscriberId() {
        return subscriberId;
    }

    int getViewId() {
        return request.viewId();
    }

    /** Returns the subscribed view ranges, which nobody changes. */
    BitSet getViewRanges() {
        return request.viewRanges();
    }

    RangeSource getSource() {
        return source;
    }

    Stage getStage() {
        return stage;
    }

    void setStage(Stage newStage) {
        source.recordStageChange(stage, newStage);
        stage = newStage;
    }

    /** Returns the subscriber's position once it has applied every frame sent so far. */
    FeedPosition getPosition() {
        return position;
    }

    ProbeStamp getLatestStamp() {
        return latestStamp;
    }

    long getLastProbeNanos() {
        return lastProbeNanos;
    }

    void recordProbe(ProbeStamp stamp) {
        lastProbeNanos = context.getNowNanos();
        if (stamp.isAfter(latestStamp)) {
            latestStamp = stamp;
        }
    }

    /** Returns whether the subscriber is ready for another copy or catch-up frame. */
    boolean hasCredit() {
        return unacknowledgedFrames.size() < MAX_UNACKNOWLEDGED_FRAMES;
    }

    boolean hasLackedCreditFor(long durationNanos) {
        return !hasCredit() && context.getNowNanos() - lastPacedFrameNanos >= durationNanos;
    }

    void acknowledgeFrames(long storedFrameCount) {
        unacknowledgedFrames.removeIf(sequence -> sequence < storedFrameCount);
    }

    /** Sends deltas or a proof. Unless a read waits for it, the frame may wait for others to the same node. */
    void sendLiveFrame(
            FeedPosition newPosition, List<RowMutation> mutations, @Nullable ProbeStamp proof, boolean isUrgent) {
        sendFrame(SubscriberMessage.FrameKind.LIVE, newPosition, mutations, proof, isUrgent);
    }

    /** Sends a copy or catch-up frame, which uses up credit. */
    void sendPacedFrame(SubscriberMessage.FrameKind kind, FeedPosition newPosition, List<RowMutation> mutations) {
        unacknowledgedFrames.addLast(frameCount);
        lastPacedFrameNanos = context.getNowNanos();
        sendFrame(kind, newPosition, mutations, null, !newPosition.isExact());
    }

    void sendKeepAlive() {
        sendFrame(SubscriberMessage.FrameKind.KEEP_ALIVE, position, List.of(), null, false);
    }

    /** Returns whether this is the first call with {@code releasedIndex}, which must not decrease. */
    boolean markDeltasDue(long releasedIndex) {
        boolean isFirst = dueIndex != releasedIndex;
        dueIndex = releasedIndex;
        return isFirst;
    }

    private void sendFrame(
            SubscriberMessage.FrameKind kind,
            FeedPosition newPosition,
            List<RowMutation> mutations,
            @Nullable ProbeStamp proof,
            boolean isUrgent) {
        var frame = new SubscriberMessage.Frame(
                getId(), frameCount++, kind, position.cursor(), newPosition, mutations, proof);
        if (isUrgent) {
            context.getTransport().send(subscriberId, Channel.FEED_SUBSCRIBER, frame);
        } else {
            context.getTransport().sendDeferrable(subscriberId, Channel.FEED_SUBSCRIBER, frame);
        }
        position = newPosition;
    }
}
