package io.rangeview.storage.resident;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.Checksums;
import io.rangeview.storage.StorageException;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An excerpt in a memory-mapped file that is unlinked before its first write.
 *
 * <p>A record has two fields, key and value. A field is its CRC32C and its bytes; the value field of a deletion is empty. The file ends
 * with the offsets of all field boundaries.
 */
final class SpillFile implements Excerpt {
    private static final int OUTPUT_BUFFER_BYTES = 64 << 10;

    private final Arena mapping = Arena.ofShared();
    private final ByteBuffer content;
    private final int indexOffset;

    private SpillFile(FileChannel channel, int indexOffset) throws IOException {
        this.content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), mapping)
                .asByteBuffer();
        this.indexOffset = indexOffset;
    }

    /** The keys of {@code cursors} ascend, and their records take less than 2 GiB. */
    static SpillFile writeRecords(Path directory, List<BatchCursor> cursors) throws IOException {
        try (FileChannel channel = FileChannel.open(
                Files.createTempFile(directory, "snapshot-", ".spill"), READ, WRITE, DELETE_ON_CLOSE)) {
            var output = new DataOutputStream(
                    new BufferedOutputStream(Channels.newOutputStream(channel), OUTPUT_BUFFER_BYTES));
            IntStream.Builder offsets = IntStream.builder().add(0);
            var field = new ByteSlice();
            for (BatchCursor cursor : cursors) {
                while (cursor.nextRecord()) {
                    offsets.add(writeField(output, cursor.getKey(field)));
                    offsets.add(cursor.isDeletion() ? output.size() : writeField(output, cursor.getValue(field)));
                }
            }
            int indexOffset = output.size();
            for (int offset : offsets.build().toArray()) {
                output.writeInt(offset);
            }
            output.flush();
            return new SpillFile(channel, indexOffset);
        }
    }

    @Override
    public int getRecordCount() {
        return (content.capacity() - indexOffset) / (2 * Integer.BYTES);
    }

    @Override
    public ByteSlice getKey(int index, ByteSlice key) {
        return readField(2 * index, key);
    }

    @Override
    public boolean isDeletion(int index) {
        return getFieldOffset(2 * index + 1) == getFieldOffset(2 * index + 2);
    }

    @Override
    public ByteSlice getValue(int index, ByteSlice value) {
        return readField(2 * index + 1, value);
    }

    @Override
    public void close() {
        mapping.close();
    }

    /** Returns the offset after the field. */
    private static int writeField(DataOutputStream output, ByteSlice field) throws IOException {
        output.writeInt(Checksums.computeCrc32c(field.getArray(), field.getOffset(), field.getLength()));
        output.write(field.getArray(), field.getOffset(), field.getLength());
        return output.size();
    }

    private ByteSlice readField(int fieldIndex, ByteSlice field) {
        int offset = getFieldOffset(fieldIndex);
        byte[] bytes = new byte[getFieldOffset(fieldIndex + 1) - offset - Integer.BYTES];
        content.get(offset + Integer.BYTES, bytes);
        if (Checksums.computeCrc32c(bytes) != content.getInt(offset)) {
            throw new StorageException("the spill file of a snapshot has a checksum mismatch at offset " + offset);
        }
        return field.setBytes(bytes, 0, bytes.length);
    }

    private int getFieldOffset(int fieldIndex) {
        return content.getInt(indexOffset + fieldIndex * Integer.BYTES);
    }
}
