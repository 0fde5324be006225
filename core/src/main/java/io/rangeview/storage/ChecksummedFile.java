package io.rangeview.storage;

import io.rangeview.codec.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DurableFile} in the file system, replaced by renaming a synced temporary file over it.
 *
 * <p>Format, big-endian: {@code [magic:4][version:4][content][CRC32C of all earlier bytes:4]}.
 */
public final class ChecksummedFile implements DurableFile {
    private static final int MAGIC = 0x52564446; // "RVDF"
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 8;

    private final Path path;

    public ChecksummedFile(Path path) {
        this.path = path.toAbsolutePath();
    }

    @Override
    public synchronized byte @Nullable [] read() {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(path);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException exception) {
            throw FileErrors.translateReadFailure("cannot read " + path + ": " + exception, exception, path, null);
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int checksumOffset = bytes.length - Integer.BYTES;
        if (checksumOffset < HEADER_BYTES
                || buffer.getInt(0) != MAGIC
                || buffer.getInt(checksumOffset) != Checksums.computeCrc32c(bytes, 0, checksumOffset)) {
            throw new CorruptionException(path + " does not match its checksum");
        }
        int version = buffer.getInt(Integer.BYTES);
        if (version != VERSION) {
            throw new StorageException(
                    path + " has format version " + version + ", and this program reads version " + VERSION);
        }
        return Arrays.copyOfRange(bytes, HEADER_BYTES, checksumOffset);
    }

    @Override
    public synchronized void write(byte[] content) {
        byte[] bytes = new byte[HEADER_BYTES + content.length + Integer.BYTES];
        ByteBuffer buffer = ByteBuffer.wrap(bytes).putInt(MAGIC).putInt(VERSION).put(content);
        buffer.putInt(Checksums.computeCrc32c(bytes, 0, buffer.position()));
        try {
            DurableFiles.writeFile(path, bytes);
        } catch (IOException exception) {
            throw new StorageException("cannot write " + path + ": " + exception, exception);
        }
    }
}
