package io.rangeview.storage.buffer;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StorageException;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one family of a {@link WriteBuffer}, in key order, in a memory-mapped file that is unlinked before its first write.
 *
 * <p>A record has two fields, key and value. A field is its CRC32C and its bytes; the value field of a deletion is empty. The file ends
 * with the offsets of all field boundaries.
 */
final class SpillFile implements AutoCloseable {
    private static final int OUTPUT_BUFFER_BYTES = 64 << 10;

    private final Arena mapping = Arena.ofShared();
    private final ByteBuffer content;
    private final int indexOffset;

    private SpillFile(FileChannel channel, int indexOffset) throws IOException {
        this.content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), mapping)
                .asByteBuffer();
        this.indexOffset = indexOffset;
    }

    /** {@code ranges} are ascending and disjoint, and {@code sequence} is pinned. */
    static SpillFile writeVersions(
            Path directory, WriteBuffer buffer, long sequence, Family family, List<KeyRange> ranges) {
        try (FileChannel channel = FileChannel.open(
                Files.createTempFile(directory, "snapshot-", ".spill"), READ, WRITE, DELETE_ON_CLOSE)) {
            var output = new DataOutputStream(
                    new BufferedOutputStream(Channels.newOutputStream(channel), OUTPUT_BUFFER_BYTES));
            IntStream.Builder offsets = IntStream.builder().add(0);
            Versions versions = buffer.getVersions();
            for (KeyRange keys : ranges) {
                BufferExcerpt.forEachVersion(buffer, sequence, family, keys, version -> {
                    offsets.add(writeField(output, versions.copyKey(version)));
                    offsets.add(
                            versions.isDeletion(version)
                                    ? output.size()
                                    : writeField(output, versions.copyValue(version)));
                });
            }
            int indexOffset = output.size();
            for (int offset : offsets.build().toArray()) {
                output.writeInt(offset);
            }
            output.flush();
            return new SpillFile(channel, indexOffset);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the number of records whose key is below {@code key}. */
    int findLowerBound(byte[] key) {
        int lowIndex = 0;
        int highIndex = getRecordCount();
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (Arrays.compareUnsigned(readKey(middleIndex), key) < 0) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }

    int getRecordCount() {
        return (content.capacity() - indexOffset) / (2 * Integer.BYTES);
    }

    byte[] readKey(int recordIndex) {
        return readField(2 * recordIndex);
    }

    /** Returns null for a deletion. */
    byte @Nullable [] readValue(int recordIndex) {
        int fieldIndex = 2 * recordIndex + 1;
        return getFieldOffset(fieldIndex) == getFieldOffset(fieldIndex + 1) ? null : readField(fieldIndex);
    }

    @Override
    public void close() {
        mapping.close();
    }

    /** Returns the offset after the field. */
    private static int writeField(DataOutputStream output, byte[] bytes) {
        try {
            output.writeInt(computeChecksum(bytes));
            output.write(bytes);
            return output.size();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private byte[] readField(int fieldIndex) {
        int offset = getFieldOffset(fieldIndex);
        byte[] bytes = new byte[getFieldOffset(fieldIndex + 1) - offset - Integer.BYTES];
        content.get(offset + Integer.BYTES, bytes);
        if (computeChecksum(bytes) != content.getInt(offset)) {
            throw new StorageException("the spill file of a snapshot has a checksum mismatch at offset " + offset);
        }
        return bytes;
    }

    private int getFieldOffset(int fieldIndex) {
        return content.getInt(indexOffset + fieldIndex * Integer.BYTES);
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
