package io.rangeview.cli.value;

import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * How a file writes dates, numbers and blobs. Where a component is null, a value that depends on it is refused.
 *
 * @param timeZone of timestamps that name none
 * @param decimalSeparator a point or a comma
 * @param isDecimalCommaLikely whether {@code 1.234} is ambiguous too, and not only {@code 1,234}
 * @param truncatesKeyTimestamps whether a timestamp in a key may lose digits below a millisecond, as any other does
 */
public record Notation(
        @Nullable DateOrder dateOrder,
        ZoneId timeZone,
        @Nullable Character decimalSeparator,
        boolean isDecimalCommaLikely,
        boolean truncatesKeyTimestamps,
        BlobFormat blobFormat,
        @Nullable TimestampFormat timestampFormat) {
    public static final Notation DEFAULT = new Notation(null, ZoneOffset.UTC, null, false);

    /** The order of day and month in a date such as {@code 01/02/2030}. */
    public enum DateOrder {
        DMY,
        MDY
    }

    public enum BlobFormat {
        HEX,
        BASE64
    }

    public Notation(
            @Nullable DateOrder dateOrder,
            ZoneId timeZone,
            @Nullable Character decimalSeparator,
            boolean isDecimalCommaLikely) {
        this(dateOrder, timeZone, decimalSeparator, isDecimalCommaLikely, false, BlobFormat.HEX, null);
    }

    public Notation withLikelyDecimalComma() {
        return new Notation(
                dateOrder, timeZone, decimalSeparator, true, truncatesKeyTimestamps, blobFormat, timestampFormat);
    }
}
