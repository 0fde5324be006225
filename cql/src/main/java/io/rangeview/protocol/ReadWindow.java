package io.rangeview.protocol;

import io.netty.channel.Channel;
import io.rangeview.flow.ServiceLimits;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;

/**
 * Starts one connection's reads only as fast as its client takes their results. So a client that pipelines thousands of pages,
 * or reads no responses, fills its own queue and not those that it shares with other clients. Confined to the connection's
 * event loop.
 *
 * <p>A read starts while the unsent responses and the expected results of the running reads fit the window. A read that is
 * late, as one of a range without a leader is, leaves the window, so that it holds up no read of another range.
 */
final class ReadWindow {
    private static final long WINDOW_BYTES = 2 << 20;
    private static final int INITIAL_READ_COUNT = 8;
    private static final int ESTIMATE_WEIGHT = 8;

    private final Channel channel;
    private final InFlightUsage usage;
    private final IntHashSet runningStreamIds = new IntHashSet();
    private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
    private long expectedResultBytes = WINDOW_BYTES / INITIAL_READ_COUNT;
    private boolean isExpiryScheduled;
    private boolean isStartQueued;

    private record WaitingRead(int streamId, BooleanSupplier isAbandoned, Runnable starter, Consumer<String> refuser) {}

    ReadWindow(Channel channel, InFlightUsage usage) {
        this.channel = channel;
        this.usage = usage;
    }

    /** Runs either {@code starter}, or {@code refuser} with the cause, now or later. */
    void submitRead(int streamId, BooleanSupplier isAbandoned, Runnable starter, Consumer<String> refuser) {
        if (waitingReads.isEmpty() && hasRoom()) {
            runningStreamIds.add(streamId);
            starter.run();
        } else if (usage.exceedsShareOfRequests()) {
            refuser.accept("the connection has reached its share of the node's requests in flight");
        } else {
            waitingReads.addLast(new WaitingRead(streamId, isAbandoned, starter, refuser));
            scheduleExpiry();
        }
    }

    /** Records the response to any statement. */
    void recordResponse(int streamId, int resultBytes) {
        if (runningStreamIds.remove(streamId) || resultBytes > 0) {
            expectedResultBytes += (resultBytes - expectedResultBytes) / ESTIMATE_WEIGHT;
        }
    }

    /** Call this when responses have left the queue, or the channel has closed. */
    void requestStart() {
        if (!isStartQueued && !waitingReads.isEmpty()) {
            isStartQueued = true;
            channel.eventLoop().execute(this::startWaitingReads);
        }
    }

    private void startWaitingReads() {
        isStartQueued = false;
        while (!waitingReads.isEmpty() && (hasRoom() || !channel.isActive())) {
            WaitingRead read = waitingReads.removeFirst();
            if (!channel.isActive()) {
                read.refuser().accept("the connection is closed");
            } else if (read.isAbandoned().getAsBoolean()) {
                read.refuser().accept("the client has reused the stream id");
            } else {
                runningStreamIds.add(read.streamId());
                read.starter().run();
            }
        }
        scheduleExpiry();
    }

    private boolean hasRoom() {
        long unsentBytes = usage.getResponseBytes() - usage.getHeldResponseBytes();
        return unsentBytes + runningStreamIds.size() * expectedResultBytes < WINDOW_BYTES
                && (unsentBytes == 0 || usage.findReachedResponseLimit() == null);
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled && !waitingReads.isEmpty() && !runningStreamIds.isEmpty()) {
            isExpiryScheduled = true;
            var _ = channel.eventLoop()
                    .schedule(this::expireRunningReads, ServiceLimits.READ_LATENCY_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void expireRunningReads() {
        isExpiryScheduled = false;
        runningStreamIds.clear();
        startWaitingReads();
    }
}
