package io.rangeview.simulation.model;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Table;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * One answered read: it claims that {@code keys} of {@code table} hold exactly {@code rows}.
 *
 * @param hasStoredKeys whether it bypassed the coordinator, which matters only for a view with buckets
 * @param rows by row number
 * @param isCurrent whether it must see every write acknowledged before {@code startNanos}
 * @param source who answered, for failure messages
 */
public record ModelRead(
        Table table,
        KeyRange keys,
        boolean hasStoredKeys,
        Map<Integer, ModelRow> rows,
        boolean isCurrent,
        long startNanos,
        long endNanos,
        String source) {

    /** Creates a read that went through a coordinator. */
    ModelRead(
            Table table,
            KeyRange keys,
            Map<Integer, ModelRow> rows,
            boolean isCurrent,
            long startNanos,
            long endNanos,
            String source) {
        this(table, keys, false, rows, isCurrent, startNanos, endNanos, source);
    }

    /** Decodes {@code result}, and checks that its rows are distinct, ordered and within the keys that it covers. */
    public static ModelRead of(
            Table table, ReadRequest request, ReadResult result, long startNanos, long endNanos, String source) {
        return decodeResult(table, request, result, false, startNanos, endNanos, source);
    }

    /** As {@link #of}, for a result that was read from a store at {@code nowNanos}. */
    public static ModelRead ofStore(Table table, ReadRequest request, ReadResult result, long nowNanos, String source) {
        return decodeResult(table, request, result, true, nowNanos, nowNanos, source);
    }

    private static ModelRead decodeResult(
            Table table,
            ReadRequest request,
            ReadResult result,
            boolean hasStoredKeys,
            long startNanos,
            long endNanos,
            String source) {
        KeyRange keys = request.keys();
        KeyRange remaining = result.remainingKeys();
        if (remaining != null) {
            keys = request.isReversed() ? keys.withStart(remaining.end()) : keys.withEnd(remaining.start());
        }
        Map<Integer, ModelRow> rows = new TreeMap<>();
        byte[] previousKey = null;
        for (ModelRow row : ModelRow.decodeRows(table, result)) {
            byte[] key = hasStoredKeys ? row.encodeStoredKey(table) : row.encodeKey(table);
            boolean isOrdered =
                    previousKey == null || (Arrays.compareUnsigned(previousKey, key) > 0) == request.isReversed();
            boolean isKnown = row.getRowNumber() >= 0 && row.getRowNumber() < Shipments.ROW_COUNT;
            if (!isOrdered || !isKnown || !keys.contains(key) || rows.put(row.getRowNumber(), row) != null) {
                throw new AssertionError(source + " returned a misplaced or repeated row " + row + " of " + table.name()
                        + " in " + ModelRow.decodeRows(table, result));
            }
            previousKey = key;
        }
        if (rows.size() > request.rowLimit()) {
            throw new AssertionError(source + " returned " + rows.size() + " rows for limit " + request.rowLimit());
        }
        return new ModelRead(
                table, keys, hasStoredKeys, rows, !table.isView() || request.isSerial(), startNanos, endNanos, source);
    }

    public ModelRead withStartNanos(long newStartNanos) {
        return new ModelRead(table, keys, hasStoredKeys, rows, isCurrent, newStartNanos, endNanos, source);
    }

    String describe(int rowNumber) {
        return (isCurrent ? "current" : "bounded-staleness") + " read of " + table.name() + " by " + source + " "
                + History.formatInterval(startNanos, endNanos) + " returned "
                + (rows.containsKey(rowNumber) ? rows.get(rowNumber) : "no row in " + keys);
    }
}
