package io.rangeview.view.source;

import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamTiming;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One stream at its source: its feeds, and how many of its requests have arrived. */
final class OutgoingStream {
    private final StreamSender sender;
    private final IntFunction<FeedPosition> releasedPositions;
    private final Map<Integer, OutgoingFeed> feedsByNumber = new LinkedHashMap<>();
    private long requestSequence;
    private long lastRequestNanos;
    private long lastCursorsNanos;

    /** {@code releasedPositions} takes the base range of a feed. */
    OutgoingStream(StreamSender sender, IntFunction<FeedPosition> releasedPositions, long nowNanos) {
        this.sender = sender;
        this.releasedPositions = releasedPositions;
        this.lastCursorsNanos = nowNanos;
    }

    StreamSender getSender() {
        return sender;
    }

    /** Returns the sequence number of the last message that was handled. */
    long getRequestSequence() {
        return requestSequence;
    }

    void recordMessage(long nowNanos) {
        requestSequence++;
        lastRequestNanos = nowNanos;
    }

    boolean hasTimedOut(long nowNanos) {
        return nowNanos - lastRequestNanos >= StreamTiming.SUBSCRIBER_TIMEOUT_NANOS;
    }

    @Nullable
    OutgoingFeed findFeed(int feedNumber) {
        return feedsByNumber.get(feedNumber);
    }

    List<OutgoingFeed> listFeeds() {
        return List.copyOf(feedsByNumber.values());
    }

    void addFeed(OutgoingFeed feed) {
        feedsByNumber.put(feed.getNumber(), feed);
    }

    void removeFeed(OutgoingFeed feed) {
        feedsByNumber.remove(feed.getNumber());
    }

    boolean areCursorsDue(long nowNanos) {
        return nowNanos - lastCursorsNanos >= StreamTiming.CURSOR_INTERVAL_NANOS;
    }

    /** Advances each live feed to the released position of its base range. */
    void sendCursors(long nowNanos) {
        lastCursorsNanos = nowNanos;
        Map<Integer, StreamEvent.RangeCursor> cursors = new LinkedHashMap<>();
        for (OutgoingFeed feed : feedsByNumber.values()) {
            int baseRange = feed.getReplica().getRange();
            FeedPosition released = releasedPositions.apply(baseRange);
            Long chain = released.chain();
            if (feed.getStage() == OutgoingFeed.Stage.LIVE
                    && chain != null
                    && feed.getPosition().cursor() < released.cursor()) {
                feed.recordSentPosition(released);
                cursors.put(baseRange, new StreamEvent.RangeCursor(baseRange, released.cursor(), chain));
            }
        }
        if (!cursors.isEmpty()) {
            sender.sendDeferrable(new StreamEvent.Cursors(List.copyOf(cursors.values())));
        }
    }
}
