package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.ListType;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * How a file holds TTLs. For each column {@code c} outside the key, the column {@code expiry(c)} has the time at which the
 * value expires, in seconds since 1970, or null if it never does. A time stays correct however long the file waits for
 * its import.
 */
final class ExpiryColumns {
    private static final String PREFIX = "expiry(";
    private static final String SUFFIX = ")";

    private ExpiryColumns() {}

    static TableColumn createExpiryColumn(TableColumn column) {
        var name = CqlIdentifier.fromInternal(PREFIX + column.name().asInternal() + SUFFIX);
        return new TableColumn(name, DataTypes.BIGINT, ColumnKind.EXPIRY);
    }

    static boolean isExpiryName(String name) {
        return name.startsWith(PREFIX) && name.endsWith(SUFFIX);
    }

    static String formatTtlSelector(TableColumn expiryColumn) {
        String name = expiryColumn.name().asInternal();
        String sourceName = name.substring(PREFIX.length(), name.length() - SUFFIX.length());
        return "TTL(" + CqlIdentifier.fromInternal(sourceName).asCql(true) + ")";
    }

    /** Returns whether the encoded result of {@code TTL()} is a TTL, or a collection's list that holds one. */
    static boolean hasTtl(byte @Nullable [] ttl, DataType ttlType) {
        if (ttl == null || !(ttlType instanceof ListType)) {
            return ttl != null;
        }
        int elementCount = ByteBuffer.wrap(ttl).getInt();
        // A null element takes only its length field.
        return ttl.length > (1L + elementCount) * Integer.BYTES;
    }

    /** Converts the encoded result of {@code TTL()}. Of a collection's list of TTLs, the longest counts. */
    static byte @Nullable [] convertTtl(byte @Nullable [] ttl, DataType ttlType, long nowSeconds) {
        if (ttl == null) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(ttl);
        int longestTtl = 0;
        if (ttlType instanceof ListType) {
            for (int count = buffer.getInt(); count > 0; count--) {
                boolean isElementNull = buffer.getInt() <= 0;
                if (isElementNull) {
                    return null;
                }
                longestTtl = Math.max(longestTtl, buffer.getInt());
            }
        } else {
            longestTtl = buffer.getInt();
        }
        return ByteBuffer.allocate(Long.BYTES).putLong(nowSeconds + longestTtl).array();
    }
}
