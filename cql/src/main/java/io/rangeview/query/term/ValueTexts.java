package io.rangeview.query.term;

import io.rangeview.schema.DurationValue;
import io.rangeview.schema.ScalarTexts;
import io.rangeview.schema.ScalarType;

/** Writes scalar values as Cassandra does, without quotes. {@link Literals#parseValue} reads the result back. */
final class ValueTexts {
    private ValueTexts() {}

    static String formatValue(ScalarType type, byte[] value) {
        return type == ScalarType.DURATION
                ? DurationLiterals.formatDuration(DurationValue.decodeValue(value))
                : ScalarTexts.formatValue(type, value);
    }
}
