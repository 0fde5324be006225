package io.rangeview.view.source;

import io.rangeview.flow.ServiceLimits;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.view.stream.Lane;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamRequest;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends one stream's events, each lane in order and as far as the subscriber's credit allows. The events of one turn of the loop
 * share a message, and so do all that the transport would defer to the same socket write.
 */
final class StreamSender {
    /** A message ends with the event that reaches this size. */
    private static final long MAX_MESSAGE_BYTES = 256 << 10;

    /** Deferrable events of this size are passed to the transport, so that they leave the shared pool. */
    private static final long MAX_DEFERRED_BYTES = 32 << 10;

    private final ShardRuntime runtime;
    private final Transport transport;
    private final long subscriberId;
    private final long streamId;
    private final long incarnation;
    private final MemoryAccount livePool;
    private final Runnable bulkListener;
    private final LaneState live = new LaneState();
    private final LaneState bulk = new LaneState();
    private final CoalescedTask flusher;
    private final CoalescedTask deferredFlusher;
    private int openFrameCount;

    /** Whether this turn flushes the lanes. Its further events share {@link #queueingNanos}. */
    private boolean isFlushDue;

    private long queueingNanos;
    private boolean isFlushUrgent;
    private boolean isWaitingForCredit;
    private boolean isWaitingForTransport;
    private boolean isClosed;

    private record QueuedEvent(StreamEvent event, long byteCount, long queuedNanos) {}

    private static final class LaneState {
        /** Replaced once it is empty, because a store into a young array needs no memory fence. */
        ArrayDeque<QueuedEvent> queue = new ArrayDeque<>();

        long queuedBytes;
        long sentBytes;
        long storedBytes;
        long windowBytes;
        long sequence;

        boolean canSend() {
            return !queue.isEmpty() && sentBytes - storedBytes < windowBytes;
        }
    }

    /** Creates a sender that runs {@code bulkListener} whenever bulk frames have left its queue. */
    StreamSender(
            ShardRuntime runtime,
            Transport transport,
            long subscriberId,
            long streamId,
            MemoryAccount livePool,
            Runnable bulkListener) {
        this.runtime = runtime;
        this.transport = transport;
        this.subscriberId = subscriberId;
        this.streamId = streamId;
        this.incarnation = runtime.random().nextLong();
        this.livePool = livePool;
        this.bulkListener = bulkListener;
        this.flusher = new CoalescedTask(runtime.loop(), this::flushLanes);
        this.deferredFlusher = new CoalescedTask(transport::runBeforeDeferredWrites, this::flushLanes);
    }

    long getSubscriberId() {
        return subscriberId;
    }

    long getStreamId() {
        return streamId;
    }

    /** Counts the feeds that hold released deltas which are in no queued frame yet. */
    void addOpenFrames(int count) {
        openFrameCount += count;
    }

    /** Queues an event that may wait in the transport for other messages to the same node. No proof or cursor may pass a delta (invariant I13). */
    void sendDeferrable(StreamEvent event) {
        if (openFrameCount != 0
                && (event instanceof StreamEvent.Proof
                        || event instanceof StreamEvent.PartialProof
                        || event instanceof StreamEvent.Cursors)) {
            throw new IllegalStateException(
                    "stream " + streamId + ": " + event + " would pass the deltas of " + openFrameCount + " feeds");
        }
        long byteCount = addEvent(live, event);
        livePool.addBytes(byteCount);
        if (isFlushDue) {
            return;
        }
        boolean mayWait =
                !isFlushUrgent && live.queuedBytes < MAX_DEFERRED_BYTES && transport.defersMessagesTo(subscriberId);
        isFlushDue = !mayWait;
        (mayWait ? deferredFlusher : flusher).requestRun();
    }

    void sendNow(StreamEvent event) {
        isFlushUrgent = true;
        sendDeferrable(event);
    }

    void sendBulk(StreamEvent.Frame frame) {
        addEvent(bulk, frame);
        flusher.requestRun();
    }

    /**
     * Returns whether the live lane must take no more frames. A lane may hold as much as is still free in the pool, so one
     * slow subscriber gets half of it, and however many there are, the others have room.
     */
    boolean isLiveQueueFull() {
        return live.queuedBytes > 0 && !livePool.hasRoomFor(live.queuedBytes);
    }

    boolean isBulkQueueFull() {
        return bulk.queuedBytes >= MAX_MESSAGE_BYTES;
    }

    void addCredit(StreamRequest.Credit credit) {
        LaneState lane = credit.lane() == Lane.LIVE ? live : bulk;
        lane.storedBytes = credit.storedBytes();
        lane.windowBytes = credit.windowBytes();
        if (lane.canSend()) {
            flusher.requestRun();
        }
    }

    /** Sends an empty bulk message if the last one may have been lost, because only a later one shows the gap. */
    void checkBulkLane() {
        if (bulk.sentBytes > bulk.storedBytes && !isWaitingForTransport) {
            requestBulkSend();
        }
    }

    /** Drops the queued events. */
    void close() {
        isClosed = true;
        livePool.releaseBytes(live.queuedBytes);
        live.queuedBytes = 0;
        live.queue.clear();
        bulk.queue.clear();
    }

    /** Returns the size by which the lane's queue has grown. */
    private long addEvent(LaneState lane, StreamEvent event) {
        if (isClosed) {
            return 0;
        }
        long byteCount = event.getByteCount();
        queueingNanos = isFlushDue ? queueingNanos : runtime.getNowNanos();
        lane.queue.addLast(new QueuedEvent(event, byteCount, queueingNanos));
        lane.queuedBytes += byteCount;
        return byteCount;
    }

    private void flushLanes() {
        isFlushDue = false;
        while (live.canSend()) {
            long queuedBytes = live.queuedBytes;
            SubscriberMessage message = takeMessage(Lane.LIVE, live);
            livePool.releaseBytes(queuedBytes - live.queuedBytes);
            if (isFlushUrgent) {
                transport.send(subscriberId, Channel.FEED_SUBSCRIBER, message);
            } else {
                transport.sendDeferrable(subscriberId, Channel.FEED_SUBSCRIBER, message);
            }
        }
        isWaitingForCredit = !live.queue.isEmpty();
        // A lane that is out of credit must not wait for the transport too.
        isFlushUrgent = isWaitingForCredit;
        if (bulk.canSend() && !isWaitingForTransport) {
            requestBulkSend();
        }
    }

    private void requestBulkSend() {
        isWaitingForTransport = true;
        transport.runWhenBulkWritable(subscriberId, () -> {
            isWaitingForTransport = false;
            if (!isClosed) {
                transport.sendBulk(subscriberId, Channel.FEED_SUBSCRIBER, takeMessage(Lane.BULK, bulk));
                flusher.requestRun();
                bulkListener.run();
            }
        });
    }

    /**
     * Returns for how long the oldest live event has waited. A standing queue also counts by its size, up to the lag at which all
     * writes are refused. So however fast rows arrive, admission slows them before their feeds would have to catch up.
     */
    private long computeLagNanos() {
        long waitNanos = runtime.getNowNanos() - live.queue.getFirst().queuedNanos();
        if (waitNanos < ServiceLimits.MAX_QUEUE_DELAY_NANOS) {
            return waitNanos;
        }
        double usedShare = 2.0 * live.queuedBytes / (live.queuedBytes + Math.max(0, livePool.getFreeBytes()));
        return Math.max(waitNanos, (long) (usedShare * ServiceLimits.FULL_REFUSAL_LAG_NANOS));
    }

    private SubscriberMessage takeMessage(Lane name, LaneState lane) {
        long lagNanos = name == Lane.LIVE && isWaitingForCredit ? computeLagNanos() : 0;
        List<StreamEvent> events = new ArrayList<>();
        long endBytes = lane.sentBytes + MAX_MESSAGE_BYTES;
        while (lane.canSend() && lane.sentBytes < endBytes) {
            QueuedEvent queued = lane.queue.removeFirst();
            lane.queuedBytes -= queued.byteCount();
            lane.sentBytes += queued.byteCount();
            events.add(queued.event());
        }
        if (lane.queue.isEmpty() && events.size() > 1) {
            lane.queue = new ArrayDeque<>();
        }
        int lagMillis = Math.clamp(TimeUnit.NANOSECONDS.toMillis(lagNanos), 0, Integer.MAX_VALUE);
        return new SubscriberMessage(streamId, incarnation, name, ++lane.sequence, lagMillis, events);
    }
}
