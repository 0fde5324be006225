package io.rangeview.flow;

/**
 * Limits retries that add load to a tenth of the requests (invariant I16), so that overload cannot sustain itself. Unused
 * retries accumulate up to a bound, which covers a short stall. Not thread-safe.
 */
public final class RetryBudget {
    private static final int REQUESTS_PER_RETRY = 10;
    private static final int MAX_SAVED_RETRY_COUNT = 512;

    private int savedRequestCount = MAX_SAVED_RETRY_COUNT * REQUESTS_PER_RETRY;

    public void recordRequest() {
        savedRequestCount = Math.min(savedRequestCount + 1, MAX_SAVED_RETRY_COUNT * REQUESTS_PER_RETRY);
    }

    public boolean tryAcquireRetry() {
        if (savedRequestCount < REQUESTS_PER_RETRY) {
            return false;
        }
        savedRequestCount -= REQUESTS_PER_RETRY;
        return true;
    }
}
