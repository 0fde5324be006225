package io.rangeview.table.aggregate;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;

/**
 * Bounds the size of a partial row, which no write or step may fail on. A write of a value beyond these limits is refused. A row that had
 * one before the view existed is <em>excluded</em>, and a read that reaches its group is refused. They decide outcomes, so they belong to the entry format.
 */
public final class AggregateLimits {
    public static final int MAX_AGGREGATE_COUNT = 32;

    /** Of a summed {@code varint} or {@code decimal}. That is about 600 digits. */
    public static final int MAX_NUMBER_BYTES = 256;

    /** The absolute scale of a summed {@code decimal}. Each step of the scale adds a digit to the sum. */
    public static final int MAX_SCALE = 256;

    /** What the values of a group's key share equally. */
    private static final int MAX_GROUP_VALUE_BYTES = 4096;

    /** Of the encoded key of a group. No value takes more than four times its length there. */
    public static final int MAX_GROUP_KEY_BYTES = 4 * MAX_GROUP_VALUE_BYTES + 256;

    private AggregateLimits() {}

    /** Returns the longest value that a write may give a key column of {@code view}. */
    public static int getMaxKeyValueBytes(Table view) {
        return MAX_GROUP_VALUE_BYTES
                / (view.partitionKey().size() + view.clusteringKey().size());
    }

    /** Returns whether {@code value}, which is valid for {@code type}, can be part of a sum. */
    public static boolean isSummable(CqlType type, byte[] value) {
        return value.length <= MAX_NUMBER_BYTES
                && (type != ScalarType.DECIMAL
                        || value.length == 0
                        || Math.abs((long) ByteReader.getInt(value, 0)) <= MAX_SCALE);
    }

    public static String describeNumberLimits() {
        return "a summed value has at most " + MAX_NUMBER_BYTES + " bytes, and a scale from -" + MAX_SCALE + " to "
                + MAX_SCALE;
    }
}
