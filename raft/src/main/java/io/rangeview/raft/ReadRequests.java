package io.rangeview.raft;

/**
 * Batches this replica's reads into read index requests, one in flight at a time.
 *
 * <p>A read gets the id of the next request, which is sent after the read began. The response to a request therefore
 * completes all reads with the same or a lower id. Invariant: {@code answeredId <= sentId}.
 */
final class ReadRequests {
    @FunctionalInterface
    interface Listener {
        void completeReads(long readId, long readIndex);
    }

    private final Listener listener;
    private long sentId;
    private long answeredId;
    private long newestReadId;
    private boolean isRetryDue;

    ReadRequests(long initialId, Listener listener) {
        this.listener = listener;
        sentId = initialId;
        answeredId = initialId;
    }

    long addRead() {
        newestReadId = sentId + 1;
        return newestReadId;
    }

    boolean isRequestDue() {
        return newestReadId > answeredId && (answeredId == sentId || isRetryDue);
    }

    /** Returns the id of a request that the caller sends now. */
    long startRequest() {
        isRetryDue = false;
        return ++sentId;
    }

    /** Treats the request in flight as lost. Its response still counts if it arrives. */
    void retryUnanswered() {
        isRetryDue = true;
    }

    long getSentId() {
        return sentId;
    }

    boolean isUnanswered(long requestId) {
        return requestId > answeredId && requestId <= sentId;
    }

    void handleResponse(long requestId, long readIndex) {
        if (isUnanswered(requestId)) {
            answeredId = requestId;
            listener.completeReads(requestId, readIndex);
        }
    }
}
