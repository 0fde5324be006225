package io.rangeview.protocol;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.query.api.QueryOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a response from reaching another request than its own. The Python driver before 3.26 gives the stream id of a request that
 * timed out to a later one, and takes any response with that id for the later one's. Confined to the connection's event loop.
 *
 * <p>Invariant: no response is written once its id has arrived again, or while the driver may be about to reuse it. The protocol does
 * not carry the timeout, so the guard assumes the driver's default, and also the shortest one that it has recently seen expire.
 * The driver takes its free ids in the order in which they became free. So a response from 80% of either timeout on is held until many
 * ids are certainly ahead of its own, or until that timeout is well over and the client has passed the id's turn or stopped sending.
 * A client that still waits then has a longer timeout, as cqlsh has.
 *
 * <p>The driver can still time out with a timely response in its socket, and the node cannot see that. So a second invariant does not
 * depend on any timeout: a write whose id has just carried a success is never dropped from a queue, even after the connection has
 * closed. That makes a false acknowledgement an early one.
 */
final class LateResponseGuard {
    private static final long DEFAULT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** By how much a busy driver may be late with a timeout. */
    private static final long TIMER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Prevents overflows with arbitrary timestamps. */
    private static final long MAX_DELAY_MICROS = TimeUnit.DAYS.toMicros(1);

    private static final long OBSERVATION_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** One check could directly follow a pause of this process, before the socket is read. */
    private static final int REQUIRED_IDLE_CHECK_COUNT = 2;

    /** The driver starts with this many free ids, uses them in turn, and adds one whenever none is free. */
    private static final int INITIAL_STREAM_ID_COUNT = 300;

    /** More than a client takes while a response is in transit. */
    private static final int MIN_PRECEDING_ID_COUNT = 64;

    /** While its clock is behind an earlier timestamp, the driver adds 1 for each request. Building one takes far longer. */
    private static final long MAX_STOPPED_CLOCK_STEP_MICROS = 5;

    /**
     * The driver reads its socket in every turn of its loop in which it sends. So a response can reach the next request with its id, or,
     * if that times out in the same turn, the one after it.
     */
    private static final int MAX_SUCCESS_DISTANCE = 2;

    /** Bounds both the kernel's queue and the {@link ResponseQueue}, from which no response can be withdrawn. */
    private static final long MAX_KERNEL_QUEUE_BYTES = 128 << 10;

    private final Channel channel;
    private final InFlightUsage usage;
    private final Supplier<LinkProbe.Result> linkProbe;
    private final DeliveryTimeout deliveryTimeout;
    private final Int2ObjectHashMap<Request> requestsByStreamId = new Int2ObjectHashMap<>();
    private final List<Request> heldRequests = new ArrayList<>(0);

    /** Those whose timely responses wait for room in the socket. Their age is checked again then. */
    private final ArrayDeque<Request> blockedRequests = new ArrayDeque<>(0);

    private long blockedBytes;
    private boolean isEnabled;
    private boolean isCheckScheduled;
    private int idleCheckCount;
    private long latestArrivalNanos;

    /** Until then, the client's kernel may be waiting to retransmit requests. */
    private long backoffEndNanos = Long.MIN_VALUE;

    private int streamIdCount = INITIAL_STREAM_ID_COUNT;

    /** The client has taken every id that became free before this time. */
    private long consumedUntilNanos = Long.MIN_VALUE;

    /** When no response was last seen waiting for the socket. */
    private long emptyQueueNanos;

    /** The bytes of the results that were written since then. */
    private long queuedBytes;

    /** The speed of the link when responses last had to wait for it. */
    private double nanosPerByte;

    private long latestTimestampMicros = QueryOptions.NO_TIMESTAMP;
    private @Nullable Request latestRequest;
    private long observedTimeoutNanos;
    private long observationNanos;

    /**
     * The least difference between an arrival and its timestamp, which stands for no delay. Unlike that of {@link ClientClock}, it does
     * not follow a lasting backlog. It is measured again when a request that seemed late has outlasted every timeout.
     */
    private long minOffsetMicros = Long.MAX_VALUE;

    /** One use of a stream id. */
    private final class Request implements RequestPacer.WaitPolicy {
        final FrameHeader header;
        final long arrivalNanos;

        /**
         * The time since the previous request with this id was sent, if that was answered, and otherwise 0. If it exceeds the client's
         * timeout, the client may have been slow to read that answer, and taken it for this request's.
         */
        long reuseIntervalNanos;

        /** That of the previous request, whose own answer can then reach this one in the same way. */
        long previousReuseIntervalNanos;

        /** How many uses of this id ago a success was last written. 1 stands for the previous request. */
        long successDistance = Integer.MAX_VALUE;

        boolean isRead;
        boolean hasFailed;

        /** The driver timestamp that shows when it was sent, if there is one. */
        long timestampMicros;

        boolean isAnswered;
        long answerNanos;
        boolean isFinished;

        @Nullable
        Runnable heldWriter;

        @Nullable
        Runnable blockedWriter;

        int resultBytes;

        Request(FrameHeader header, long arrivalNanos, long timestampMicros) {
            this.header = header;
            this.arrivalNanos = arrivalNanos;
            this.timestampMicros = timestampMicros;
        }

        @Override
        public boolean isOverdue() {
            long timeoutNanos = getObservedTimeoutNanos();
            return timeoutNanos != 0 && getAgeNanos(this) >= timeoutNanos / 2;
        }

        @Override
        public boolean mayBeAcknowledged() {
            return !isRead && successDistance <= MAX_SUCCESS_DISTANCE;
        }
    }

    LateResponseGuard(Channel channel, InFlightUsage usage, Supplier<LinkProbe.Result> linkProbe) {
        this.channel = channel;
        this.linkProbe = linkProbe;
        this.usage = usage;
        this.deliveryTimeout = new DeliveryTimeout(channel, () -> DeliveryTimeout.isReceiveWindowClosed(channel));
    }

    /** Until this call, every response is written at once. */
    void enableChecks() {
        isEnabled = true;
        emptyQueueNanos = getTimeNanos();
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_QUEUE_BYTES);
    }

    /** Records the header of a request, and abandons an unanswered one with its id. */
    void recordStreamId(int streamId) {
        if (!isEnabled) {
            return;
        }
        idleCheckCount = 0;
        latestArrivalNanos = getTimeNanos();
        // The backoff starts again when a segment is acknowledged.
        backoffEndNanos = Math.min(backoffEndNanos, latestArrivalNanos + TIMER_DELAY_NANOS);
        var _ = estimateQueueNanos();
        Request request = requestsByStreamId.get(streamId);
        if (request != null) {
            finishRequest(request);
        }
    }

    /** @param timestampMicros the driver's, or {@link QueryOptions#NO_TIMESTAMP} if the request has none that shows when it was sent */
    void addRequest(FrameHeader header, long timestampMicros) {
        if (!isEnabled) {
            return;
        }
        long nowNanos = getTimeNanos();
        long sendMicros = QueryOptions.NO_TIMESTAMP;
        boolean isRetry = timestampMicros != QueryOptions.NO_TIMESTAMP && timestampMicros < latestTimestampMicros;
        if (timestampMicros != QueryOptions.NO_TIMESTAMP) {
            sendMicros = timestampMicros;
            boolean hasClockStopped =
                    !isRetry && timestampMicros - MAX_STOPPED_CLOCK_STEP_MICROS <= latestTimestampMicros;
            latestTimestampMicros = Math.max(latestTimestampMicros, timestampMicros);
            long offsetMicros = TimeUnit.NANOSECONDS.toMicros(nowNanos) - timestampMicros;
            minOffsetMicros = hasClockStopped ? offsetMicros : Math.min(minOffsetMicros, offsetMicros);
        } else if (latestRequest != null && nowNanos - latestRequest.arrivalNanos < CHECK_INTERVAL_NANOS) {
            // The requests of one burst share their delay.
            sendMicros = latestRequest.timestampMicros;
        }
        Request request = new Request(header, nowNanos, sendMicros);
        Request previousRequest = requestsByStreamId.put(header.streamId(), request);
        if (previousRequest != null) {
            request.successDistance =
                    previousRequest.isAnswered && !previousRequest.hasFailed ? 1 : previousRequest.successDistance + 1;
        }
        // A retry was sent later than its timestamp shows.
        if (previousRequest != null && (previousRequest.isAnswered || !isRetry)) {
            recordReuse(previousRequest, request);
        }
        if (header.streamId() >= streamIdCount) {
            streamIdCount = header.streamId() + 1;
            consumedUntilNanos = Math.max(consumedUntilNanos, getSendNanos(request));
        } else if (previousRequest != null && previousRequest.isAnswered) {
            consumedUntilNanos =
                    Math.max(consumedUntilNanos, Math.min(previousRequest.answerNanos, getSendNanos(request)));
        }
        if (timestampMicros != QueryOptions.NO_TIMESTAMP || sendMicros == QueryOptions.NO_TIMESTAMP) {
            latestRequest = request;
        }
    }

    /**
     * Learns the client's timeout from an id that arrives again without an answer. A timestamp that precedes the answer is no such
     * evidence, because cqlsh can wait for seconds between taking it and taking the id.
     */
    private void recordReuse(Request previousRequest, Request request) {
        long intervalNanos = getAgeNanos(previousRequest) - getAgeNanos(request);
        if (previousRequest.isAnswered) {
            request.reuseIntervalNanos = intervalNanos;
            request.previousReuseIntervalNanos = previousRequest.reuseIntervalNanos;
            return;
        }
        // After a shorter interval, the answer to an earlier request may have freed the id.
        long minTimeoutNanos = Math.max(
                MIN_TIMEOUT_NANOS,
                getLateAgeNanos(
                        Math.max(previousRequest.reuseIntervalNanos, previousRequest.previousReuseIntervalNanos)));
        long earlierTimeoutNanos = getObservedTimeoutNanos();
        if (intervalNanos >= minTimeoutNanos
                && (earlierTimeoutNanos == 0 || getLateAgeNanos(intervalNanos) <= earlierTimeoutNanos)) {
            observedTimeoutNanos =
                    earlierTimeoutNanos == 0 ? intervalNanos : Math.min(intervalNanos, earlierTimeoutNanos);
            observationNanos = getTimeNanos();
        }
    }

    /** Returns how the pacer must treat the request that was just added. */
    RequestPacer.WaitPolicy getWaitPolicy(FrameHeader header) {
        Request request = isEnabled ? findRequest(header) : null;
        return request == null ? RequestPacer.WaitPolicy.DEFAULT : request;
    }

    /** Returns whether the client has given the id of an unanswered request to another. */
    boolean isAbandoned(FrameHeader header) {
        return isEnabled && findRequest(header) == null;
    }

    /** Returns whether {@link #submitResponse} would now keep the response in memory. */
    boolean mustWait(FrameHeader header) {
        return isLate(header) || (isEnabled && (isSocketFull() || hasBlockedResponses()));
    }

    boolean hasBlockedResponses() {
        return !blockedRequests.isEmpty();
    }

    /** Returns whether the response could reach the client near its timeout. */
    boolean isLate(FrameHeader header) {
        Request request = isEnabled ? findRequest(header) : null;
        return request != null && !request.isFinished && findNearTimeoutNanos(estimateDeliveryAgeNanos(request)) != 0;
    }

    /** Records that the request changes nothing, so that it need not run if it was acknowledged falsely. */
    void recordRead(FrameHeader header) {
        Request request = isEnabled ? findRequest(header) : null;
        if (request != null) {
            request.isRead = true;
        }
    }

    /** Records that the request's response is an error, which acknowledges no other request. */
    void recordFailure(FrameHeader header) {
        Request request = isEnabled ? findRequest(header) : null;
        if (request != null) {
            request.hasFailed = true;
        }
    }

    /**
     * Runs {@code writer} now, later or never.
     *
     * @param byteCount counts as unsent while the response is held
     */
    void submitResponse(FrameHeader header, int byteCount, Runnable writer) {
        if (!isEnabled) {
            writer.run();
            return;
        }
        Request request = findRequest(header);
        if (request == null || request.isFinished) {
            return;
        }
        request.resultBytes = byteCount;
        if (!isLate(header) && (isSocketFull() || hasBlockedResponses())) {
            request.blockedWriter = writer;
            addBlockedBytes(byteCount);
            blockedRequests.addLast(request);
        } else {
            writeOrHoldResponse(request, writer);
        }
    }

    /** Call this when the socket has accepted some bytes. */
    void handleSentBytes() {
        if (hasBlockedResponses()) {
            channel.eventLoop().execute(this::releaseBlockedResponses);
        }
    }

    private void releaseBlockedResponses() {
        while (hasBlockedResponses() && !isSocketFull()) {
            Request request = blockedRequests.removeFirst();
            Runnable writer = request.blockedWriter;
            if (writer != null) {
                request.blockedWriter = null;
                addBlockedBytes(-request.resultBytes);
                writeOrHoldResponse(request, writer);
            }
        }
    }

    private void writeOrHoldResponse(Request request, Runnable writer) {
        if (!isLate(request.header)) {
            limitDeliveryTime(request);
            writeResponse(request, writer);
            return;
        }
        request.heldWriter = writer;
        usage.addHeldResponseBytes(request.resultBytes);
        heldRequests.add(request);
        scheduleCheck();
    }

    private void addBlockedBytes(long byteCount) {
        blockedBytes += byteCount;
        usage.addResponseBytes(byteCount);
    }

    private boolean isSocketFull() {
        return countUnsentBytes() >= MAX_KERNEL_QUEUE_BYTES;
    }

    /** Returns the bytes in the {@link ResponseQueue}. */
    private long countUnsentBytes() {
        return usage.getResponseBytes() - usage.getHeldResponseBytes() - blockedBytes;
    }

    /** Call this when the channel has closed. */
    void discardResponses() {
        requestsByStreamId.values().forEach(this::finishRequest);
        blockedRequests.clear();
    }

    private void checkHeldResponses() {
        isCheckScheduled = false;
        boolean isIdle = checkIdleness();
        boolean hasNoBacklog = isIdle
                || (channel.config().isAutoRead()
                        && latestRequest != null
                        && getAgeNanos(latestRequest) < REQUIRED_IDLE_CHECK_COUNT * CHECK_INTERVAL_NANOS);
        long precedingIdsNanos = hasNoBacklog ? findPrecedingIdsNanos() : Long.MAX_VALUE;
        boolean hasOutlastedTimeout = false;
        for (Request request : List.copyOf(heldRequests)) {
            Runnable writer = request.heldWriter;
            if (writer == null) {
                continue;
            }
            long timeoutNanos = findNearTimeoutNanos(estimateDeliveryAgeNanos(request));
            long expiryNanos = getSendNanos(request) + timeoutNanos + TIMER_DELAY_NANOS;
            if (timeoutNanos == 0) {
                limitDeliveryTime(request);
                writeResponse(request, writer);
            } else if (consumedUntilNanos >= expiryNanos || (isIdle && getTimeNanos() >= expiryNanos)) {
                hasOutlastedTimeout = true;
                writeResponse(request, writer);
            } else if (precedingIdsNanos < getSendNanos(request) + getLateAgeNanos(timeoutNanos)
                    && estimateQueueNanos() < CHECK_INTERVAL_NANOS) {
                writeResponse(request, writer);
            }
        }
        heldRequests.removeIf(request -> request.isFinished);
        if (heldRequests.isEmpty()) {
            if (hasOutlastedTimeout && getObservedTimeoutNanos() == 0) {
                minOffsetMicros = Long.MAX_VALUE;
            }
            idleCheckCount = 0;
        }
        scheduleCheck();
    }

    /** Returns whether the client has no request to send. Silence shows that only while the link delivers packets. */
    private boolean checkIdleness() {
        LinkProbe.Result probeResult = linkProbe.get();
        long nowNanos = getTimeNanos();
        if (probeResult.state() == LinkProbe.State.LOSSY) {
            // The retransmission timeout doubles, so it is about as long as the silence up to the loss.
            long lossNanos = Math.max(latestArrivalNanos, nowNanos - probeResult.minLossAgeNanos());
            backoffEndNanos = lossNanos + Math.max(TIMER_DELAY_NANOS, lossNanos - latestArrivalNanos);
        }
        if (nowNanos < backoffEndNanos || !channel.config().isAutoRead()) {
            idleCheckCount = 0;
            return false;
        }
        if (probeResult.state() != LinkProbe.State.CONFIRMED) {
            return false;
        }
        // A client whose requests have timed out may only be stalled, with more of them about to expire.
        return ++idleCheckCount
                > (getObservedTimeoutNanos() == 0
                        ? REQUIRED_IDLE_CHECK_COUNT
                        : TIMER_DELAY_NANOS / CHECK_INTERVAL_NANOS);
    }

    /** Returns the time since which {@link #MIN_PRECEDING_ID_COUNT} of the client's free ids are free. */
    private long findPrecedingIdsNanos() {
        return LongStream.concat(
                        LongStream.range(requestsByStreamId.size(), INITIAL_STREAM_ID_COUNT)
                                .map(_ -> Long.MIN_VALUE),
                        requestsByStreamId.values().stream()
                                .filter(request -> request.isAnswered)
                                .mapToLong(request -> request.answerNanos))
                .sorted()
                .skip(MIN_PRECEDING_ID_COUNT - 1)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private void limitDeliveryTime(Request request) {
        deliveryTimeout.limitDeliveryTime(DEFAULT_TIMEOUT_NANOS - estimateDeliveryAgeNanos(request));
    }

    private long estimateDeliveryAgeNanos(Request request) {
        return getAgeNanos(request) + estimateQueueNanos();
    }

    /** Returns for how long a response would wait behind the unsent ones. */
    private long estimateQueueNanos() {
        long nowNanos = getTimeNanos();
        long unsentBytes = countUnsentBytes();
        if (unsentBytes + blockedBytes == 0) {
            emptyQueueNanos = nowNanos;
            queuedBytes = 0;
        } else if (nowNanos - emptyQueueNanos >= MIN_TIMEOUT_NANOS) {
            nanosPerByte =
                    (double) (nowNanos - emptyQueueNanos) / Math.max(queuedBytes - unsentBytes, MAX_KERNEL_QUEUE_BYTES);
        }
        return unsentBytes + blockedBytes == 0 ? 0 : (long) ((unsentBytes + MAX_KERNEL_QUEUE_BYTES) * nanosPerByte);
    }

    private long getSendNanos(Request request) {
        return getTimeNanos() - getAgeNanos(request);
    }

    /** Returns the longest assumed timeout that a request of this age has almost or fully reached, or 0. */
    private long findNearTimeoutNanos(long ageNanos) {
        long observedNanos = getObservedTimeoutNanos();
        return Math.max(
                ageNanos >= getLateAgeNanos(DEFAULT_TIMEOUT_NANOS) ? DEFAULT_TIMEOUT_NANOS : 0,
                ageNanos >= getLateAgeNanos(observedNanos) ? observedNanos : 0);
    }

    private static long getLateAgeNanos(long timeoutNanos) {
        return timeoutNanos * 4 / 5;
    }

    private long getObservedTimeoutNanos() {
        return observedTimeoutNanos != 0 && getTimeNanos() - observationNanos < OBSERVATION_RETENTION_NANOS
                ? observedTimeoutNanos
                : 0;
    }

    /** Includes the time in the network and the socket, if the timestamp shows it. */
    private long getAgeNanos(Request request) {
        long ageNanos = getTimeNanos() - request.arrivalNanos;
        if (request.timestampMicros == QueryOptions.NO_TIMESTAMP || minOffsetMicros == Long.MAX_VALUE) {
            return ageNanos;
        }
        long delayMicros =
                TimeUnit.NANOSECONDS.toMicros(request.arrivalNanos) - request.timestampMicros - minOffsetMicros;
        return ageNanos + TimeUnit.MICROSECONDS.toNanos(Math.clamp(delayMicros, 0, MAX_DELAY_MICROS));
    }

    @SuppressWarnings("ReferenceEquality") // Two requests can have equal headers.
    private @Nullable Request findRequest(FrameHeader header) {
        Request request = requestsByStreamId.get(header.streamId());
        return request != null && request.header == header ? request : null;
    }

    private void writeResponse(Request request, Runnable writer) {
        request.isAnswered = true;
        request.answerNanos = getTimeNanos();
        finishRequest(request);
        queuedBytes += request.resultBytes;
        writer.run();
    }

    private void finishRequest(Request request) {
        if (request.heldWriter != null) {
            usage.addHeldResponseBytes(-request.resultBytes);
        }
        if (request.blockedWriter != null) {
            addBlockedBytes(-request.resultBytes);
        }
        request.heldWriter = null;
        request.blockedWriter = null;
        request.isFinished = true;
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && !heldRequests.isEmpty()) {
            isCheckScheduled = true;
            var _ = channel.eventLoop().schedule(this::checkHeldResponses, CHECK_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private long getTimeNanos() {
        return channel.eventLoop().ticker().nanoTime();
    }
}
