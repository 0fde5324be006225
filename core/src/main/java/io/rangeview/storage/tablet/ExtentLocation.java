package io.rangeview.storage.tablet;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Checksums;
import io.rangeview.storage.io.BlockFile;
import java.nio.ByteBuffer;

/**
 * Where an extent is stored: its blocks, and then its {@link ExtentIndex}, padded to a page.
 *
 * @param id is random, because an uncommitted extent from before a crash may lie at the same offset
 */
record ExtentLocation(long id, int fileNumber, long offset, int dataBytes, int indexBytes) {
    static final int CHECKSUM_BYTES = Integer.BYTES;
    static final String NAME_PREFIX = "extent-";

    static ExtentLocation readFrom(ByteReader reader) {
        return new ExtentLocation(
                reader.readLong(), reader.readVarInt(), reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(id)
                .writeVarLong(fileNumber)
                .writeVarLong(offset)
                .writeVarLong(dataBytes)
                .writeVarLong(indexBytes);
    }

    /** Names the extent in a report of damage. */
    String getName() {
        return NAME_PREFIX + Long.toHexString(id);
    }

    int getByteCount() {
        return dataBytes + BlockFile.roundUpToPages(indexBytes);
    }

    /** Sets the checksum at the start of the block or index that lies at {@code extentOffset}, in the extent and in {@code bytes}. */
    void writeChecksum(byte[] bytes, int extentOffset, int length) {
        ByteBuffer.wrap(bytes).putInt(extentOffset, computeChecksum(bytes, extentOffset, length, extentOffset));
    }

    boolean hasValidChecksum(byte[] bytes, int arrayOffset, int length, int extentOffset) {
        return ByteReader.getInt(bytes, arrayOffset) == computeChecksum(bytes, arrayOffset, length, extentOffset);
    }

    private int computeChecksum(byte[] bytes, int arrayOffset, int length, int extentOffset) {
        return Checksums.computeCrc32c(bytes, arrayOffset + CHECKSUM_BYTES, length - CHECKSUM_BYTES)
                ^ (int) Hashing.xxh3_64().hashLongLongToLong(id, extentOffset);
    }
}
