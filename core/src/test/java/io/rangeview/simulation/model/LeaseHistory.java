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
    private record Read(
            int lease,
            boolean isPresent,
            long freshNanos,
            long startNanos,
            long endNanos,
            long clockErrorNanos,
            String source) {}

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

    /** @param clockErrorNanos the most by which a cluster time may have been wrong until {@code endNanos} */
    public void addRead(
            int lease,
            boolean isPresent,
            long stalenessNanos,
            long startNanos,
            long endNanos,
            long clockErrorNanos,
            String source) {
        reads.add(
                new Read(lease, isPresent, startNanos - stalenessNanos, startNanos, endNanos, clockErrorNanos, source));
    }

    /** Throws an {@link AssertionError} for a wrong read. */
    public void check() {
        for (Read read : reads) {
            List<Grant> grants = grantsByLease.get(read.lease());
            boolean isPossible = !read.isPresent();
            for (Grant grant : grants) {
                Request request = grant.request();
                if (request.getOutcome() != ModelWrite.Outcome.NOT_APPLIED
                        && request.getStartNanos() <= read.endNanos()) {
                    boolean isSuperseding = request.getEndNanos() < read.freshNanos();
                    isPossible = (isPossible && !isSuperseding) || canExplain(grant, read);
                }
            }
            if (!isPossible) {
                throw new AssertionError(read + " contradicts " + grants);
            }
        }
    }

    private static boolean canExplain(Grant grant, Read read) {
        long clockErrorNanos = read.clockErrorNanos();
        Request request = grant.request();
        if (grant.ttlSeconds() == 0 || (read.isPresent() && request.getOutcome() == ModelWrite.Outcome.UNKNOWN)) {
            return read.isPresent();
        }
        return read.isPresent()
                ? read.startNanos() - clockErrorNanos
                        < computeExpiryNanos(grant, request.getEndNanos() + clockErrorNanos)
                : read.endNanos() + clockErrorNanos
                        >= computeExpiryNanos(grant, request.getStartNanos() - clockErrorNanos);
    }

    /** A value expires at a whole second, and a simulation starts at one. */
    private static long computeExpiryNanos(Grant grant, long writeNanos) {
        return (Math.floorDiv(writeNanos, SECOND_NANOS) + grant.ttlSeconds()) * SECOND_NANOS;
    }
}
