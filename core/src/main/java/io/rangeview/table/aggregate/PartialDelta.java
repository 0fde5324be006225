package io.rangeview.table.aggregate;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.PartialRows;
import org.jspecify.annotations.Nullable;

/**
 * What some base rows add to one partial row. The payload of a partial row is its {@link Totals}, and then each value of the group's key (nullable bytes). A
 * row that has counted only excluded base rows may lack those. CQL takes some values with different bytes for equal, and the partial row keeps the first.
 */
public final class PartialDelta {
    private static final byte[] NO_KEY_VALUES = new byte[0];
    private static final int ESTIMATED_BYTES_PER_SUM = 4;

    private final AggregateFunction function;
    private final byte[] key;
    private final Totals totals;
    private byte[] keyValues = NO_KEY_VALUES;

    PartialDelta(AggregateFunction function, byte[] key) {
        this.function = function;
        this.key = key;
        this.totals = function.createTotals();
    }

    public int getViewId() {
        return function.getView().id();
    }

    /** Returns the partial row's key in the base store. */
    public byte[] getKey() {
        return key;
    }

    public Totals getTotals() {
        return totals;
    }

    boolean hasKeyValues() {
        return keyValues.length > 0;
    }

    void setKeyValues(byte[] encodedValues) {
        keyValues = encodedValues;
    }

    /**
     * Adds {@code oldRecord} to this delta, and returns the new record. Null stands for no row.
     *
     * @throws DriftException if {@code oldRecord} is malformed
     */
    public byte @Nullable [] mergeRecord(byte @Nullable [] oldRecord) {
        ByteReader values = oldRecord == null ? null : addRecord(oldRecord);
        if (totals.isZero()) {
            return null;
        }
        if (values == null || !values.hasRemaining()) {
            values = new ByteReader(keyValues);
        }
        ByteWriter payload = new ByteWriter(ESTIMATED_BYTES_PER_SUM * totals.getSize() + values.getRemaining());
        totals.writeTo(payload);
        return PartialRows.encodeBaseRecord(
                payload.writeRaw(values.getArray(), values.getPosition(), values.getRemaining()));
    }

    /** Returns a reader of the record's key values. */
    private ByteReader addRecord(byte[] record) {
        try {
            ByteReader reader = new ByteReader(record);
            int length = PartialRows.skipToPayload(reader);
            ByteReader payload = new ByteReader(record, reader.skip(length), length);
            totals.addEncodedTotals(payload);
            return payload;
        } catch (DecodingException | NumberFormatException | ArithmeticException failure) {
            throw new DriftException("a partial row of view " + getViewId() + " is malformed: " + failure.getMessage());
        }
    }
}
