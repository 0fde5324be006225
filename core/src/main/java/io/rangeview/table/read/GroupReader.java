package io.rangeview.table.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.aggregate.AggregateLimits;
import io.rangeview.table.aggregate.GroupSum;
import io.rangeview.table.row.CellSection;
import io.rangeview.table.row.PartialRows;
import io.rangeview.table.row.UnprovenExpiryException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link ReadRequest} of an aggregate view from a snapshot of its {@link PartialRows}. A result has only whole groups. It blocks on the disk.
 *
 * <p>A group's rows are in the order of the second from which they count, so the reader seeks past those of future expiries.
 */
public final class GroupReader {
    private static final int MAX_EXAMINED_RECORDS = 50_000;

    /** Stepping over this many records costs about as much as a new iterator. */
    private static final int MAX_SKIPPED_RECORDS = 16;

    private final StoreReader snapshot;
    private final Table view;
    private final ReadRequest request;
    private final ReadMeter meter;
    private final GroupSum sum;
    private final ByteSlice key = new ByteSlice();

    /** The totals are those of this second. */
    private final long readSeconds;

    /** If the time is uncertain, the totals may have to include the seconds up to this one. */
    private final long lastSeconds;

    private @Nullable StoreIterator rows;
    private int examinedCount;

    GroupReader(StoreReader snapshot, Table view, ReadRequest request, ReadMeter meter) {
        this.snapshot = snapshot;
        this.view = view;
        this.request = request;
        this.meter = meter;
        this.sum = new GroupSum(view);
        this.readSeconds = computeReadSeconds(view, request);
        this.lastSeconds = computeLastSeconds(view, request);
    }

    /** Returns the second whose totals {@code request} gets. */
    public static long computeReadSeconds(Table view, ReadRequest request) {
        long minSeconds = request.nowSeconds() - computeMaxLagSeconds(view, request);
        return Math.clamp(request.provenSeconds(), minSeconds, request.nowSeconds());
    }

    /** Returns the last second that those totals may have to include. */
    public static long computeLastSeconds(Table view, ReadRequest request) {
        long minSeconds = request.nowSeconds() - computeMaxLagSeconds(view, request);
        return Math.max(computeReadSeconds(view, request), minSeconds + request.uncertaintySeconds());
    }

    /** Reads the first groups of {@code request}, without admission. */
    public static ReadResult readGroups(StoreReader snapshot, Table view, ReadRequest request, List<String> warnings) {
        return new GroupReader(snapshot, view, request, new ReadMeter(ReadMeter.Listener.NONE, 0))
                .readGroups(warnings, new ByteWriter());
    }

    /**
     * A large group has an expiry in every second, and any value may have been renewed since the last proof. So a read that tolerates
     * a lag takes the totals of the proven second instead of waiting for the next proof.
     */
    private static long computeMaxLagSeconds(Table view, ReadRequest request) {
        return request.isSerial()
                ? 0
                : Math.max(0, TimeUnit.MILLISECONDS.toSeconds(Schema.getMaxStalenessMillis(view)) - 1);
    }

    /** Builds the rows in {@code output}, whose content it replaces. */
    ReadResult readGroups(List<String> warnings, ByteWriter output) {
        output.truncate(0);
        KeyRange keys = request.keys();
        if (Math.max(keys.start().length, keys.end().length) > AggregateLimits.MAX_GROUP_KEY_BYTES) {
            throw new RequestException(
                    RequestException.Kind.INVALID,
                    "A value in the key of view " + view.getQualifiedName() + " has at most "
                            + AggregateLimits.getMaxKeyValueBytes(view) + " bytes, and this read names a longer one");
        }
        try {
            seekToKeys(keys);
            int rowCount = 0;
            while (rows != null) {
                byte[] groupKey = PartialRows.getGroupKey(key);
                KeyRange groupKeys = KeyRange.ofPrefix(groupKey);
                int rowOffset = output.getLength();
                try {
                    rowCount += appendGroup(groupKeys, output) ? 1 : 0;
                } catch (RequestException refusal) {
                    // The statement may end among the earlier rows.
                    if (rowCount == 0) {
                        throw refusal;
                    }
                    output.truncate(rowOffset);
                    return createResult(rowCount, output, getKeysFrom(groupKeys), warnings);
                }
                if (output.getLength() > request.maxResultBytes()) {
                    output.truncate(rowOffset);
                    return createResult(rowCount - 1, output, getKeysFrom(groupKeys), warnings);
                }
                if (rowCount == request.rowLimit()
                        || output.getLength() >= RowReader.MAX_RESULT_BYTES
                        || examinedCount >= MAX_EXAMINED_RECORDS) {
                    return createResult(rowCount, output, rows == null ? null : getKeysAfter(groupKeys), warnings);
                }
            }
            return createResult(rowCount, output, null, warnings);
        } finally {
            closeRows();
        }
    }

    /** Advances to the next group, and returns whether this one has added a row to {@code output}. */
    private boolean appendGroup(KeyRange groupKeys, ByteWriter output) {
        sumGroup(groupKeys);
        // A client's paging state can start the keys at any bytes, even within a group.
        if (!request.keys().intersect(groupKeys).equals(groupKeys) || !sum.hasRows()) {
            return false;
        }
        for (ReadRequest.Selector selector : request.selectors()) {
            boolean isValue = selector.kind() == ReadRequest.Selector.Kind.VALUE;
            RowProjector.appendValue(isValue ? sum.getValue(selector.columnId()) : null, output);
        }
        return true;
    }

    private void sumGroup(KeyRange groupKeys) {
        sum.startGroup();

        int skippedCount = 0;
        while (rows != null && PartialRows.hasGroupKey(key, groupKeys.start())) {
            long seconds = PartialRows.getSeconds(key);
            if (seconds <= lastSeconds) {
                addRecord(rows.borrowValue(), seconds);
            } else if (++skippedCount == MAX_SKIPPED_RECORDS) {
                seekToKeys(
                        request.isReversed()
                                ? request.keys().withEnd(PartialRows.encodeKeyAfter(groupKeys.start(), lastSeconds))
                                : getKeysAfter(groupKeys));
                continue;
            }
            advanceRow();
        }
    }

    private void addRecord(ByteReader record, long seconds) {
        if (CellSection.isEmpty(record)) {
            return; // A row of a cleared segment.
        }
        if (seconds > readSeconds) {
            throw new RequestException(
                    RequestException.Kind.UNAVAILABLE,
                    "The nodes' clocks differ by " + request.uncertaintySeconds()
                            + " s, and no majority tells whether a value has expired");
        }
        if (seconds > request.provenSeconds()) {
            throw new UnprovenExpiryException(seconds);
        }
        sum.addRecord(record);
    }

    private void seekToKeys(KeyRange keys) {
        closeRows();
        if (!keys.isEmpty()) {
            meter.countLoad();
            rows = snapshot.openIterator(Family.ROWS, keys.start(), keys.end(), request.isReversed(), false);
            advanceRow();
        }
    }

    private void advanceRow() {
        if (rows != null && rows.next()) {
            rows.borrowKey(key);
            meter.countRecord();
            examinedCount++;
        } else {
            closeRows();
        }
    }

    private void closeRows() {
        if (rows != null) {
            rows.close();
            rows = null;
        }
    }

    private KeyRange getKeysFrom(KeyRange groupKeys) {
        KeyRange keys = request.keys();
        return keys.intersect(request.isReversed() ? keys.withEnd(groupKeys.end()) : keys.withStart(groupKeys.start()));
    }

    private KeyRange getKeysAfter(KeyRange groupKeys) {
        KeyRange keys = request.keys();
        return request.isReversed() ? keys.withEnd(groupKeys.start()) : keys.withStart(groupKeys.end());
    }

    private static ReadResult createResult(
            int rowCount, ByteWriter output, @Nullable KeyRange remainingKeys, List<String> warnings) {
        return new ReadResult(
                rowCount,
                output.toByteArray(),
                remainingKeys == null || remainingKeys.isEmpty() ? null : remainingKeys,
                warnings);
    }
}
