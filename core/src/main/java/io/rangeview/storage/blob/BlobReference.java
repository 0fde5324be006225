package io.rangeview.storage.blob;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The location of a value in a blob file, which a key holds instead of the value:
 * {@code [marker of the kind:4][file number:4][offset:4][length:4][CRC-32C of the value:4][record index:4]}.
 *
 * @param recordIndex the number of records before this one in the file
 */
record BlobReference(Kind kind, int fileNumber, int offset, int length, int checksum, int recordIndex) {
    private static final Kind[] KINDS = Kind.values();

    enum Kind {
        /** The record was written for this key, so it lies between those of the file's neighbouring keys. */
        ORIGINAL(0xB10B_F11F, 6),
        /** The record was written for an earlier, equal value. */
        SHARED(0xB10B_F120, 6),
        /** The record is a {@code KeyedRecord}. The reference ends after the length. */
        FORMAT_2(0xB10B_F11E, 4);

        private final int marker;
        private final int encodedBytes;

        Kind(int marker, int fieldCount) {
            this.marker = marker;
            this.encodedBytes = fieldCount * Integer.BYTES;
        }
    }

    /** Returns null if {@code storedValue} is the cell itself, as in an unflushed write and in store format 1. */
    static @Nullable BlobReference decode(byte[] storedValue) {
        return readFrom(new ByteReader(storedValue));
    }

    /** As {@link #decode}, for the remaining bytes of {@code reader}. */
    static @Nullable BlobReference readFrom(ByteReader reader) {
        int encodedBytes = reader.getRemaining();
        int marker = encodedBytes < Integer.BYTES ? 0 : reader.readInt();
        for (Kind kind : KINDS) {
            if (kind.marker == marker && kind.encodedBytes == encodedBytes) {
                int fileNumber = reader.readInt();
                int offset = reader.readInt();
                int length = reader.readInt();
                return kind == Kind.FORMAT_2
                        ? new BlobReference(kind, fileNumber, offset, length, 0, 0)
                        : new BlobReference(kind, fileNumber, offset, length, reader.readInt(), reader.readInt());
            }
        }
        return null;
    }

    /** Encodes a reference of the current format. */
    byte[] toBytes() {
        return new ByteWriter(kind.encodedBytes)
                .writeInt(kind.marker)
                .writeInt(fileNumber)
                .writeInt(offset)
                .writeInt(length)
                .writeInt(checksum)
                .writeInt(recordIndex)
                .getArray();
    }
}
