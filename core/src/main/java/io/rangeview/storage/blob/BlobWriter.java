package io.rangeview.storage.blob;

import io.rangeview.storage.Directories;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one blob file, on one thread: {@code append} any number of times, {@link #finishFile}, {@link #syncFile}. The
 * records go to the page cache at full speed, so that they are readable early, and only their writeback is paced.
 */
final class BlobWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 128 << 10;
    private static final int WRITEBACK_BYTES = 512 << 10;

    private final int number;
    private final Path path;
    private final FileChannel channel;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private int byteCount;
    private @Nullable BlobFile finishedFile;

    BlobWriter(int number, Path path) {
        this.number = number;
        this.path = path;
        try {
            channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    BlobReference append(byte[] key, byte[] value) {
        int offset = byteCount;
        appendBytes(BlobRecord.createHeader(key, value), BlobRecord.HEADER_BYTES);
        appendBytes(key, key.length);
        appendBytes(value, value.length);
        return new BlobReference(number, offset, byteCount - offset);
    }

    BlobReference append(BlobRecord record) {
        int offset = byteCount;
        appendBytes(record.bytes(), (int) record.getLength());
        return new BlobReference(number, offset, byteCount - offset);
    }

    int getByteCount() {
        return byteCount;
    }

    /** Returns the readable file, which the caller owns. */
    BlobFile finishFile() {
        writeBuffer();
        finishedFile = new BlobFile(number, path, byteCount, new NativeFile(path));
        return finishedFile;
    }

    /** Makes the finished file durable. {@code pacer} gets the size of each part before it is written, and may block. */
    void syncFile(LongConsumer pacer) {
        NativeFile content = Objects.requireNonNull(finishedFile).content();
        for (long offset = 0; offset < byteCount; offset += WRITEBACK_BYTES) {
            long length = Math.min(WRITEBACK_BYTES, byteCount - offset);
            pacer.accept(length);
            content.startWriteback(offset, length);
        }
        try {
            channel.force(false);
            Directories.sync(Objects.requireNonNull(path.getParent()));
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    /** Deletes the file unless it is finished. */
    @Override
    public void close() {
        try {
            channel.close();
            if (finishedFile == null) {
                Files.delete(path);
            }
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    private void appendBytes(byte[] bytes, int length) {
        byteCount = Math.addExact(byteCount, length);
        for (int offset = 0; offset < length; ) {
            int count = Math.min(buffer.remaining(), length - offset);
            buffer.put(bytes, offset, count);
            offset += count;
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
        }
    }

    private void writeBuffer() {
        try {
            for (buffer.flip(); buffer.hasRemaining(); ) {
                channel.write(buffer);
            }
            buffer.clear();
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    private StorageException createFailure(IOException exception) {
        return new StorageException("cannot write " + path + ": " + exception, exception);
    }
}
