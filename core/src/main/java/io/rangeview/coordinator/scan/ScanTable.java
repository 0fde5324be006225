package io.rangeview.coordinator.scan;

import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.request.RetainedCut;
import io.rangeview.schema.KeyRange;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The cut of each scan that a client divides into statements on token ranges. A scan reads each token once, so a statement that selects a token again starts the next
 * scan. A range counts once its first page has been read, so that the retry of a failed statement stays in its scan. Not thread-safe.
 */
public final class ScanTable {
    private static final int MAX_SCAN_COUNT = 256;

    /** Adjacent ranges count as one. */
    private static final int MAX_RANGE_COUNT = 256;

    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final SequencedMap<Long, Scan> scansById = new LinkedHashMap<>();

    /**
     * Asks for the cut of a scan if {@code usedCut} is null, and otherwise reports the first page of {@code keys}.
     *
     * @param foundCut the {@link Response#cut} that the statement has got
     */
    public record Request(
            long scanId,
            KeyRange keys,
            @Nullable RetainedCut foundCut,
            @Nullable RetainedCut usedCut,
            boolean hasMorePages)
            implements ProtobufMessage {}

    /**
     * @param cut the one in which the statement must read its first page, also if it has reported another. Null if the scan has none, or the report is accepted
     * @param unusedCut the caller should close it. Other cuts expire after {@code max_staleness}
     */
    public record Response(
            @Nullable RetainedCut cut, @Nullable RetainedCut unusedCut) implements ProtobufMessage {}

    private static final class Scan {
        /** The end of each range that has been read, by its start. */
        final NavigableMap<byte[], byte[]> endsByStart = new TreeMap<>(Arrays::compareUnsigned);

        @Nullable
        RetainedCut cut;

        /** The statements that may still read {@link #cut}. One of several pages is never subtracted. */
        int readerCount;

        long lastUseNanos;

        boolean hasReadAny(KeyRange keys) {
            Map.Entry<byte[], byte[]> previous = endsByStart.lowerEntry(keys.end());
            return previous != null && Arrays.compareUnsigned(previous.getValue(), keys.start()) > 0;
        }

        /** Beyond {@link #MAX_RANGE_COUNT} it forgets a range, whose repetition then continues the scan. */
        void addRange(KeyRange keys) {
            if (hasReadAny(keys)) {
                return;
            }
            Map.Entry<byte[], byte[]> previous = endsByStart.lowerEntry(keys.start());
            byte[] start = previous != null && Arrays.equals(previous.getValue(), keys.start())
                    ? previous.getKey()
                    : keys.start();
            byte[] nextEnd = endsByStart.remove(keys.end());
            if (endsByStart.size() < MAX_RANGE_COUNT || endsByStart.containsKey(start)) {
                endsByStart.put(start, nextEnd == null ? keys.end() : nextEnd);
            }
        }

        /** Returns the previous cut if no statement reads it. */
        @Nullable
        RetainedCut replaceCut(@Nullable RetainedCut newCut) {
            RetainedCut unusedCut = readerCount == 0 ? cut : null;
            cut = newCut;
            readerCount = 0;
            return unusedCut;
        }
    }

    public Response handleRequest(Request request, long nowNanos) {
        Scan scan = touchScan(request.scanId(), nowNanos);
        if (request.usedCut() == null && scan.hasReadAny(request.keys())) {
            scan.endsByStart.clear();
            return new Response(null, scan.replaceCut(null));
        }
        boolean hasLostRace = request.foundCut() == null && scan.cut != null && !scan.cut.equals(request.usedCut());
        if (request.usedCut() == null || hasLostRace) {
            scan.readerCount += scan.cut == null ? 0 : 1;
            return new Response(scan.cut, request.usedCut());
        }
        boolean isCurrent = Objects.equals(scan.cut, request.foundCut());
        if (!isCurrent) {
            // Another statement has replaced the cut meanwhile, or started the next scan.
            if (scan.cut != null) {
                scan.addRange(request.keys());
            }
            return new Response(null, null);
        }
        scan.addRange(request.keys());
        scan.readerCount -= scan.cut == null ? 0 : 1;
        RetainedCut unusedCut = request.usedCut().equals(scan.cut) ? null : scan.replaceCut(request.usedCut());
        scan.readerCount += request.hasMorePages() ? 1 : 0;
        return new Response(null, unusedCut);
    }

    private Scan touchScan(long scanId, long nowNanos) {
        Scan scan = scansById.remove(scanId);
        if (scan == null || nowNanos - scan.lastUseNanos > IDLE_TIMEOUT_NANOS) {
            scan = new Scan();
        }
        scan.lastUseNanos = nowNanos;
        scansById.put(scanId, scan);
        if (scansById.size() > MAX_SCAN_COUNT) {
            scansById.pollFirstEntry();
        }
        return scan;
    }
}
