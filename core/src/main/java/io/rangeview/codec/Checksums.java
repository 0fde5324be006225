package io.rangeview.codec;

import java.util.zip.CRC32C;

/** The checksum of stored records and small files. */
public final class Checksums {
    private Checksums() {}

    public static int computeCrc32c(byte[] bytes) {
        return computeCrc32c(bytes, 0, bytes.length);
    }

    public static int computeCrc32c(byte[] bytes, int offset, int byteCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, byteCount);
        return (int) checksum.getValue();
    }
}
