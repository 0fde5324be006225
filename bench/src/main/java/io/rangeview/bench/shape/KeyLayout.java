package io.rangeview.bench.shape;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/** The primary key of a base table. */
enum KeyLayout {
    BIGINT("id bigint"),
    RANDOM_UUID("id uuid"),
    TEXT("id text"),
    CLUSTERED("id bigint, position int");

    private static final int ROWS_PER_CLUSTERED_PARTITION = 100;

    private final String columnDefinitions;

    KeyLayout(String columnDefinitions) {
        this.columnDefinitions = columnDefinitions;
    }

    String getColumnDefinitions() {
        return columnDefinitions;
    }

    List<String> getColumnNames() {
        return this == CLUSTERED ? List.of("id", "position") : List.of("id");
    }

    /** Returns the serialized key columns of a row. Different rows have different keys. */
    List<ByteBuffer> createKey(int rowIndex) {
        return switch (this) {
            case BIGINT -> List.of(ByteBuffer.allocate(Long.BYTES).putLong(0, rowIndex));
            case RANDOM_UUID -> {
                UUID id = deriveUuid(rowIndex);
                yield List.of(ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(id.getMostSignificantBits())
                        .putLong(id.getLeastSignificantBits())
                        .flip());
            }
            case TEXT -> List.of(StandardCharsets.US_ASCII.encode("shipment/" + deriveUuid(rowIndex)));
            case CLUSTERED ->
                List.of(
                        ByteBuffer.allocate(Long.BYTES).putLong(0, rowIndex / ROWS_PER_CLUSTERED_PARTITION),
                        ByteBuffer.allocate(Integer.BYTES).putInt(0, rowIndex % ROWS_PER_CLUSTERED_PARTITION));
        };
    }

    private static UUID deriveUuid(int rowIndex) {
        return UUID.nameUUIDFromBytes(Integer.toString(rowIndex).getBytes(StandardCharsets.US_ASCII));
    }
}
