package io.rangeview.coordinator.scan;

import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.request.RetainedCut;
import io.rangeview.table.row.Hashes;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The cut that the statements on token ranges of a view share, whichever clients send them. Not thread-safe.
 *
 * <p>No statement names its scan, but complete scans read every token equally often. So a cut is kept until the ranges that were read in it are <em>balanced</em>
 * in that way, or until it is unusable. A range counts once its first page has been read, so that the retry of a failed statement stays in its cut.
 *
 * <p>A <em>generation</em> is a sequence of cuts between which the view has lost no key. Invariant: if a generation ends before the ranges of each client are
 * balanced, or this table may have missed a statement, all statements of the next {@link #WARNING_PERIOD_NANOS} get a warning.
 */
public final class ScanTable {
    private static final int MAX_SCAN_COUNT = 4096;

    /** The longest pause between two statements of a scan that the invariant covers. */
    private static final long WARNING_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SequencedMap<Long, Scan> scansById = new LinkedHashMap<>();

    /** Statements on views with a lower id may have been missed before {@link #missedUntilNanos}. */
    private int firstCompleteViewId;

    private long missedUntilNanos;

    /** Asks for an {@link Offer} if {@code report} is null. */
    public record Request(long scanId, int viewId, @Nullable Report report) implements ProtobufMessage {}

    /**
     * @param offer the cut for the statement's first page, which must be read again if the request had a report. Null if the report is accepted
     * @param unusedCut the caller should close it. Other cuts expire after {@code max_staleness}
     */
    public record Response(
            @Nullable Offer offer,
            boolean requiresWarning,
            @Nullable RetainedCut unusedCut) implements ProtobufMessage {}

    /**
     * @param cut null if there is none yet
     * @param isBalanced the statement starts a scan, so it must take a new cut
     * @param isRefreshDue the statement should take a new cut if that has all keys of {@code cut}
     */
    public record Offer(@Nullable RetainedCut cut, long generation, boolean isBalanced, boolean isRefreshDue)
            implements ProtobufMessage {}

    /**
     * The first page of a statement.
     *
     * @param hasAllKeys whether the view has lost no key between the cut of {@code offer} and {@code usedCut}
     * @param isRepeatable whether the page may be read again, if another generation has begun since {@code offer}
     */
    public record Report(
            Statement statement,
            Offer offer,
            RetainedCut usedCut,
            boolean hasAllKeys,
            boolean hasMorePages,
            boolean isRepeatable)
            implements ProtobufMessage {}

    /**
     * @param endToken exclusive; {@code Long.MIN_VALUE} for the end of the ring
     * @param mayReachLimit whether its {@code LIMIT} may leave rows of the range unread
     */
    public record Statement(long clientId, long startToken, long endToken, boolean hasLimit, boolean mayReachLimit)
            implements ProtobufMessage {
        /** The terms of adjacent ranges cancel out, so balanced ranges have the sum 0, and others have it with a probability of 2^-64. */
        private long computeBalanceTerm(long seed) {
            return hashBound(startToken, seed) - hashBound(endToken, seed) + (mayReachLimit ? 1 : 0);
        }

        /** Clients differ in whether they include the lowest and the highest token. */
        private static boolean isRingBound(long token) {
            return token <= Long.MIN_VALUE + 1 || token == Long.MAX_VALUE;
        }

        private static long hashBound(long token, long seed) {
            return isRingBound(token) ? 0 : Hashes.combine(token, seed);
        }
    }

    private static final class Scan {
        @Nullable
        RetainedCut cut;

        long generation;

        /** The sum of the terms of this generation's statements. */
        long balance;

        /** As {@link #balance}, but only the terms of the same client cancel out. */
        long clientBalance;

        /** As {@link #balance}, since the last balanced generation. It finds the end of a scan that has lost its cut. */
        long totalBalance;

        /** The statements that may still read {@link #cut}. One of several pages is never subtracted. */
        int readerCount;

        long refreshNanos;
        long warningEndNanos;

        Offer createOffer(long nowNanos) {
            boolean isBalanced = balance == 0 || totalBalance == 0;
            boolean isRefreshDue = nowNanos - refreshNanos >= REFRESH_INTERVAL_NANOS;
            refreshNanos = isRefreshDue ? nowNanos : refreshNanos;
            readerCount += isBalanced ? 0 : 1;
            return new Offer(cut, generation, isBalanced, isRefreshDue);
        }

        Response handleReport(Report report, long nowNanos) {
            Offer offer = report.offer();
            boolean isOfferCurrent = Objects.equals(offer.cut(), cut);
            readerCount -= isOfferCurrent && !offer.isBalanced() ? 1 : 0;
            RetainedCut newCut = report.usedCut().equals(offer.cut()) ? null : report.usedCut();
            boolean isOutdated = offer.generation() != generation;
            if (isOutdated && report.isRepeatable()) {
                return new Response(createOffer(nowNanos), false, newCut);
            }
            RetainedCut unusedCut = report.hasMorePages() ? null : newCut;
            if (!isOutdated && newCut != null && (isOfferCurrent || !report.hasAllKeys())) {
                unusedCut = readerCount == 0 ? cut : null;
                replaceCut(newCut, report.hasAllKeys(), nowNanos);
            }
            readerCount += report.hasMorePages() && report.usedCut().equals(cut) ? 1 : 0;
            Statement statement = report.statement();
            balance += statement.computeBalanceTerm(0);
            totalBalance += statement.computeBalanceTerm(0);
            clientBalance += statement.computeBalanceTerm(statement.clientId());
            // It can continue after the LIMIT of a statement on the whole ring, which shares no cut.
            boolean mayContinueOtherCut =
                    statement.hasLimit() && Statement.isRingBound(statement.endToken()) && balance != 0;
            return new Response(null, isOutdated || mayContinueOtherCut || nowNanos - warningEndNanos < 0, unusedCut);
        }

        private void replaceCut(RetainedCut newCut, boolean hasAllKeys, long nowNanos) {
            if (!hasAllKeys) {
                warningEndNanos = clientBalance == 0 ? warningEndNanos : nowNanos + WARNING_PERIOD_NANOS;
                totalBalance = balance == 0 ? 0 : totalBalance;
                balance = 0;
                clientBalance = 0;
                generation++;
            }
            cut = newCut;
            readerCount = 0;
            refreshNanos = nowNanos;
        }
    }

    /** Records that statements on the views with an id below {@code nextViewId} may have been sent to another table. */
    public void recordMissedStatements(int nextViewId, long nowNanos) {
        firstCompleteViewId = mayLackStatements(nextViewId, nowNanos) ? firstCompleteViewId : nextViewId;
        missedUntilNanos = nowNanos;
    }

    public Response handleRequest(Request request, long nowNanos) {
        Scan scan = touchScan(request.scanId(), nowNanos);
        Report report = request.report();
        if (report == null) {
            return new Response(scan.createOffer(nowNanos), false, null);
        }
        Response response = scan.handleReport(report, nowNanos);
        return new Response(
                response.offer(),
                response.requiresWarning() || mayLackStatements(request.viewId(), nowNanos),
                response.unusedCut());
    }

    private boolean mayLackStatements(int viewId, long nowNanos) {
        return viewId < firstCompleteViewId && nowNanos - missedUntilNanos < WARNING_PERIOD_NANOS;
    }

    private Scan touchScan(long scanId, long nowNanos) {
        Scan scan = scansById.remove(scanId);
        if (scan == null) {
            scan = new Scan();
            scan.warningEndNanos = nowNanos;
        }
        scansById.put(scanId, scan);
        if (scansById.size() > MAX_SCAN_COUNT) {
            Scan evictedScan = scansById.pollFirstEntry().getValue();
            if (evictedScan.clientBalance != 0 || nowNanos - evictedScan.warningEndNanos < 0) {
                recordMissedStatements(Integer.MAX_VALUE, nowNanos);
            }
        }
        return scan;
    }
}
