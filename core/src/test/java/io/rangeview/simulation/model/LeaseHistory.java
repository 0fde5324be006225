package io.rangeview.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The writes and reads of the {@link Ledger}'s leases. A lease has an INSERT with a TTL and, once that is acknowledged, at
 * most one renewal. Each read must agree with a write that may have been the latest.
 */
public final class LeaseHistory {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final List<List<Grant>> grantsByLease = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();

    /** One write, with a TTL of 0 for no expiry. */
    private record Grant(int ttlSeconds, Request request) {}

    /** One read, which must show every write that was acknowledged before {@code freshNanos}. */
    private record Read(int lease, boolean isPresent, long freshNanos, long startNanos, long endNanos, String source) {}

    public int getLeaseCount() {
        return grantsByLease.size();
    }

    /** Records a write of {@code lease}, which is new if it equals {@link #getLeaseCount}. */
    public Request addWrite(int lease, int ttlSeconds, long nowNanos) {
        if (lease == grantsByLease.size()) {
            grantsByLease.add(new ArrayList<>());
        }
        Request request = new Request(nowNanos);
        grantsByLease.get(lease).add(new Grant(ttlSeconds, request));
        return request;
    }

    public void addRead(
            int lease, boolean isPresent, long stalenessNanos, long startNanos, long endNanos, String source) {
        reads.add(new Read(lease, isPresent, startNanos - stalenessNanos, startNanos, endNanos, source));
    }

    /** Throws an {@link AssertionError} for a wrong read, given that no clock was wrong by more than the argument. */
    public void check(long maxClockErrorNanos) {
        for (Read read : reads) {
            List<Grant> grants = grantsByLease.get(read.lease());
            boolean isPossible = !read.isPresent();
            for (Grant grant : grants) {
                Request request = grant.request();
                if (request.getOutcome() != ModelWrite.Outcome.NOT_APPLIED
                        && request.getStartNanos() <= read.endNanos()) {
                    boolean isSuperseding = request.getEndNanos() < read.freshNanos();
                    isPossible = (isPossible && !isSuperseding) || canExplain(grant, read, 2 * maxClockErrorNanos);
                }
            }
            if (!isPossible) {
                throw new AssertionError(read + " contradicts " + grants);
            }
        }
    }

    /** The expiry is a whole second, so a value lives between {@code ttl - 1} and {@code ttl} seconds. */
    private static boolean canExplain(Grant grant, Read read, long toleranceNanos) {
        if (grant.ttlSeconds() == 0) {
            return read.isPresent();
        }
        long ttlNanos = grant.ttlSeconds() * SECOND_NANOS;
        return read.isPresent()
                ? read.startNanos() - ttlNanos - toleranceNanos
                        <= grant.request().getEndNanos()
                : read.endNanos() - ttlNanos + SECOND_NANOS + toleranceNanos
                        >= grant.request().getStartNanos();
    }
}
