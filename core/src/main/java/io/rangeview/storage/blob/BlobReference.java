package io.rangeview.storage.blob;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The location of a {@link BlobRecord}, which RocksDB stores in place of the value:
 * {@code [marker:4][file number:4][offset:4][record length:4]}.
 */
record BlobReference(int fileNumber, int offset, int length) {
    private static final int MARKER = 0xB10B_F11E;
    private static final int ENCODED_BYTES = 4 * Integer.BYTES;

    byte[] toBytes() {
        return new ByteWriter(ENCODED_BYTES)
                .writeInt(MARKER)
                .writeInt(fileNumber)
                .writeInt(offset)
                .writeInt(length)
                .getArray();
    }

    /** Returns null for a value that store format 1 wrote, which is the cell itself. */
    static @Nullable BlobReference readFrom(ByteReader reader) {
        if (reader.getRemaining() != ENCODED_BYTES || reader.readInt() != MARKER) {
            return null;
        }
        return new BlobReference(reader.readInt(), reader.readInt(), reader.readInt());
    }
}
