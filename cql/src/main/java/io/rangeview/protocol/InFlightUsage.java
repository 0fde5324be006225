package io.rangeview.protocol;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts what a connection or a node has in flight. A connection's counts are added to its node's. Thread-safe. */
final class InFlightUsage {
    /** Once half of a node's limit is in use, a connection may hold only this fraction of the unused part. */
    private static final int SHARE_DIVISOR = 16;

    private final String scopeName;
    private final CqlLimits.InFlight limits;
    private final @Nullable InFlightUsage parent;
    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicLong requestBytes = new AtomicLong();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final AtomicLong responseBytes = new AtomicLong();

    /** The part of a connection's {@link #responseBytes} that does not wait for its socket. */
    private final AtomicLong heldResponseBytes = new AtomicLong();

    private InFlightUsage(String scopeName, CqlLimits.InFlight limits, @Nullable InFlightUsage parent) {
        this.scopeName = scopeName;
        this.limits = limits;
        this.parent = parent;
    }

    static InFlightUsage createForNode(CqlLimits limits) {
        return new InFlightUsage("node", limits.perNode(), null);
    }

    InFlightUsage createForConnection(CqlLimits allLimits) {
        return new InFlightUsage("connection", allLimits.perConnection(), this);
    }

    /** Counts a request and returns null, or returns the limit that it would exceed. */
    @Nullable
    String tryAddRequest(int byteCount) {
        int newCount = requestCount.incrementAndGet();
        long newBytes = requestBytes.addAndGet(byteCount);
        String refusal;
        if (newCount > limits.maxRequests()) {
            refusal = describeLimit(limits.maxRequests(), "requests in flight");
        } else if (newBytes > limits.maxRequestBytes()) {
            refusal = describeLimit(limits.maxRequestBytes(), "request bytes in flight");
        } else {
            refusal = parent == null ? null : parent.tryAddRequest(byteCount);
        }
        if (refusal != null) {
            requestCount.decrementAndGet();
            requestBytes.addAndGet(-byteCount);
        }
        return refusal;
    }

    void removeRequest(int byteCount) {
        requestCount.decrementAndGet();
        requestBytes.addAndGet(-byteCount);
        if (parent != null) {
            parent.removeRequest(byteCount);
        }
    }

    /** Returns the limit that the unsent responses have reached, or null. Call it on a connection. */
    @Nullable
    String findReachedResponseLimit() {
        if (responseBytes.get() >= limits.maxResponseBytes()) {
            return describeLimit(limits.maxResponseBytes(), "unsent response bytes");
        }
        if (parent != null
                && exceedsShare(responseBytes.get(), parent.responseBytes.get(), parent.limits.maxResponseBytes())) {
            return "the connection has reached its share of the node's " + parent.limits.maxResponseBytes()
                    + " unsent response bytes";
        }
        return null;
    }

    /** Returns whether a connection holds so many requests that further waiting ones could lock other clients out. */
    boolean exceedsShareOfRequests() {
        return parent != null
                && exceedsShare(requestCount.get(), parent.requestCount.get(), parent.limits.maxRequests());
    }

    /** Counts the bytes of an incomplete segment for the node. Its requests cannot be refused, because their stream ids are unknown. */
    void addBufferedBytes(int byteCount) {
        getNodeUsage().bufferedBytes.addAndGet(byteCount);
    }

    boolean exceedsBufferLimit() {
        return getNodeUsage().bufferedBytes.get() > getNodeUsage().limits.maxRequestBytes();
    }

    private InFlightUsage getNodeUsage() {
        return parent == null ? this : parent;
    }

    void addResponseBytes(long byteCount) {
        responseBytes.addAndGet(byteCount);
        if (parent != null) {
            parent.addResponseBytes(byteCount);
        }
    }

    /** Counts responses that the {@link LateResponseGuard} holds as unsent. */
    void addHeldResponseBytes(long byteCount) {
        heldResponseBytes.addAndGet(byteCount);
        addResponseBytes(byteCount);
    }

    long getHeldResponseBytes() {
        return heldResponseBytes.get();
    }

    int getRequestCount() {
        return requestCount.get();
    }

    long getRequestBytes() {
        return requestBytes.get();
    }

    long getResponseBytes() {
        return responseBytes.get();
    }

    private static boolean exceedsShare(long connectionAmount, long nodeAmount, long nodeLimit) {
        return nodeAmount >= nodeLimit / 2 && connectionAmount * SHARE_DIVISOR >= nodeLimit - nodeAmount;
    }

    private String describeLimit(long limit, String unit) {
        return "the " + scopeName + " has reached its limit of " + limit + " " + unit;
    }
}
