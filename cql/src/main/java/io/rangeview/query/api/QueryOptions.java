package io.rangeview.query.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one execution of a statement.
 *
 * @param values the bound values; an element is null, {@link #UNSET} or unvalidated bytes
 * @param valueNames the name of each value, or null if the values are positional
 * @param isSerial whether the consistency level is {@code SERIAL}, {@code LOCAL_SERIAL} or {@code ALL}
 * @param pageSize the most rows in a result, or 0 or less for no paging
 * @param timestampMicros the driver's default timestamp, or {@link #NO_TIMESTAMP}
 */
public record QueryOptions(
        List<byte @Nullable []> values,
        @Nullable List<String> valueNames,
        boolean isSerial,
        int pageSize,
        byte @Nullable [] pagingState,
        long timestampMicros) {

    /** The protocol's "not set" value. It is recognized by identity. */
    public static final byte[] UNSET = {};

    public static final long NO_TIMESTAMP = Long.MIN_VALUE;

    public static final QueryOptions DEFAULT = new QueryOptions(List.of(), null, false, 0, null, NO_TIMESTAMP);

    @SuppressWarnings("ReferenceEquality")
    public static boolean isUnset(byte @Nullable [] value) {
        return value == UNSET;
    }

    public QueryOptions withValues(List<byte @Nullable []> newValues) {
        return new QueryOptions(newValues, valueNames, isSerial, pageSize, pagingState, timestampMicros);
    }

    public QueryOptions withSerialConsistency() {
        return new QueryOptions(values, valueNames, true, pageSize, pagingState, timestampMicros);
    }

    public QueryOptions withPage(int newPageSize, byte @Nullable [] newPagingState) {
        return new QueryOptions(values, valueNames, isSerial, newPageSize, newPagingState, timestampMicros);
    }
}
