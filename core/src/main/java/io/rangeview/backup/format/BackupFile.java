package io.rangeview.backup.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Json;
import java.util.zip.CRC32C;

/**
 * The envelope of every file of a backup. The checksum covers the name, so a file cannot stand in for another.
 *
 * <pre>
 * magic number (4 bytes), format version (4), content, CRC-32C of the name and all earlier bytes (4)
 * </pre>
 */
public final class BackupFile {
    static final int CHECKSUM_BYTES = Integer.BYTES;

    private static final int MAGIC_NUMBER = 0x5256_424B;
    private static final int FORMAT_VERSION = 3;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private BackupFile() {}

    /** Returns a writer for the content. */
    static ByteWriter startFile(int expectedBytes) {
        return new ByteWriter(expectedBytes).writeInt(MAGIC_NUMBER).writeInt(FORMAT_VERSION);
    }

    static byte[] finishFile(String name, ByteWriter writer) {
        return writer.writeInt(computeChecksum(name, writer.getArray(), writer.getLength()))
                .finishArray();
    }

    /**
     * Returns a reader of the content.
     *
     * @throws BackupException if the file is damaged or has another version
     */
    static ByteReader openFile(String name, byte[] file) {
        int checkedBytes = file.length - CHECKSUM_BYTES;
        ByteReader header = new ByteReader(file);
        if (checkedBytes < HEADER_BYTES || header.readInt() != MAGIC_NUMBER) {
            throw createDamageFailure(name);
        }
        int version = header.readInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw BackupException.createInvalid(
                    name + " has format version " + version + ", and this release reads 1 to " + FORMAT_VERSION);
        }
        if (new ByteReader(file, checkedBytes, Integer.BYTES).readInt() != computeChecksum(name, file, checkedBytes)) {
            throw createDamageFailure(name);
        }
        return new ByteReader(file, HEADER_BYTES, checkedBytes - HEADER_BYTES);
    }

    public static byte[] encodeJson(String name, Object value) {
        byte[] json = Json.encode(value);
        return finishFile(name, startFile(json.length).writeRaw(json));
    }

    public static <T> T decodeJson(String name, byte[] file, Class<T> type) {
        ByteReader content = openFile(name, file);
        return Json.decode(content.readRaw(content.getRemaining()), type);
    }

    private static BackupException createDamageFailure(String name) {
        return BackupException.createInvalid("the backup is damaged: " + name + " does not match its checksum");
    }

    private static int computeChecksum(String name, byte[] file, int byteCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(name.getBytes(UTF_8));
        checksum.update(file, 0, byteCount);
        return (int) checksum.getValue();
    }
}
