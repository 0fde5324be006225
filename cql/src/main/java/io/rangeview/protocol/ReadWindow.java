package io.rangeview.protocol;

import io.netty.channel.Channel;
import io.rangeview.flow.ReadBacklog;
import io.rangeview.flow.ServiceLimits;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.IntHashSet;

/**
 * Starts one connection's reads only as fast as its client takes their results. So a client that pipelines thousands of pages,
 * or reads no responses, fills its own queue and not those that it shares with other clients. Confined to the connection's
 * event loop.
 *
 * <p>A read starts while the unsent responses and the expected results of the running reads fit the window. A read that is
 * late, as one of a range without a leader is, leaves the window, so that it holds up no read of another range.
 *
 * <p>While the node has a {@link ReadBacklog}, the window holds one read. The others cost least here, and a client that sends few reads passes
 * those that send many. They are refused after a second, and sooner if writes are refused too, because they occupy stream ids that writes need.
 */
final class ReadWindow {
    private static final long WINDOW_BYTES = 2 << 20;
    private static final int INITIAL_READ_COUNT = 8;
    private static final int ESTIMATE_WEIGHT = 8;

    private static final long EXPIRY_INTERVAL_NANOS = ServiceLimits.READ_LATENCY_NANOS;

    /** More would only wait for their refusal, and be copied by the collector meanwhile. */
    private static final int MAX_WAITING_READS_IN_OVERLOAD = 32;

    static final String EXCESS_CAUSE = "the node has more reads than their share of its time allows";

    private final Channel channel;
    private final Supplier<ReadBacklog> backlogSupplier;
    private final InFlightUsage usage;
    private final IntHashSet runningStreamIds = new IntHashSet();
    private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
    private long expectedResultBytes = WINDOW_BYTES / INITIAL_READ_COUNT;
    /** The sum of the expiry intervals so far. It advances while reads wait behind running ones. */
    private long waitClockNanos;

    private boolean isExpiryScheduled;
    private boolean isStartQueued;

    private record WaitingRead(
            int streamId, long arrivalNanos, BooleanSupplier isAbandoned, Runnable starter, Consumer<String> refuser) {}

    ReadWindow(Channel channel, InFlightUsage usage, Supplier<ReadBacklog> backlogSupplier) {
        this.backlogSupplier = backlogSupplier;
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
            waitingReads.addLast(new WaitingRead(streamId, waitClockNanos, isAbandoned, starter, refuser));
            scheduleExpiry();
        }
    }

    /** Returns whether a further read should be refused at once, with {@link #EXCESS_CAUSE}. */
    boolean refusesReads() {
        return waitingReads.size() >= MAX_WAITING_READS_IN_OVERLOAD && backlogSupplier.get() == ReadBacklog.OVERLOAD;
    }

    /** Records the response to any statement. */
    void recordResponse(int streamId, int resultBytes) {
        if (runningStreamIds.remove(streamId) || resultBytes > 0) {
            expectedResultBytes += (resultBytes - expectedResultBytes) / ESTIMATE_WEIGHT;
        }
    }

    /** Removes a read that has no result yet, and will be submitted again. */
    void removeRead(int streamId) {
        runningStreamIds.remove(streamId);
        requestStart();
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
        refuseLateReads();
        scheduleExpiry();
    }

    private void refuseLateReads() {
        ReadBacklog backlog = waitingReads.isEmpty() ? ReadBacklog.NONE : backlogSupplier.get();
        if (backlog == ReadBacklog.NONE) {
            return;
        }
        long maxWaitNanos =
                backlog == ReadBacklog.BUSY ? ServiceLimits.VIEW_LAG_NANOS : ServiceLimits.MAX_QUEUE_DELAY_NANOS;
        while (!waitingReads.isEmpty()
                && waitClockNanos - waitingReads.getFirst().arrivalNanos() > maxWaitNanos) {
            waitingReads.removeFirst().refuser().accept(EXCESS_CAUSE);
        }
    }

    private boolean hasRoom() {
        long unsentBytes = usage.getResponseBytes() - usage.getHeldResponseBytes();
        return unsentBytes + runningStreamIds.size() * expectedResultBytes < WINDOW_BYTES
                && (unsentBytes == 0 || usage.findReachedResponseLimit() == null)
                && (runningStreamIds.isEmpty() || backlogSupplier.get() == ReadBacklog.NONE);
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled && !waitingReads.isEmpty() && !runningStreamIds.isEmpty()) {
            isExpiryScheduled = true;
            var _ = channel.eventLoop().schedule(this::expireRunningReads, EXPIRY_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void expireRunningReads() {
        isExpiryScheduled = false;
        waitClockNanos += EXPIRY_INTERVAL_NANOS;
        runningStreamIds.clear();
        startWaitingReads();
    }
}
