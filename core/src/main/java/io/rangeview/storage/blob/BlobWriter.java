package io.rangeview.storage.blob;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.Directories;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one blob file, on one thread: {@code append} any number of times, {@link #syncFile}, {@link #finishFile}. It keeps at
 * most two writeback steps in the page cache. The kernel may write all dirty pages at once, and the log's sync would wait for them.
 */
final class BlobWriter implements AutoCloseable {
    /** A power loss can damage the sector that is being written, so no append shares one with a durable record. */
    private static final int APPEND_ALIGNMENT_BYTES = 4096;

    private static final int BUFFER_BYTES = 128 << 10;
    private static final int WRITEBACK_BYTES = 8 * BUFFER_BYTES;

    private final int number;
    private final Path path;

    private final NativeFile content;
    private final LongConsumer pacer;

    /** Null if the file is new. */
    private final @Nullable BlobFile continuedFile;

    /** Null while all records are synced, so that a flush to many files holds few buffers and descriptors. */
    private @Nullable Output output;

    private int byteCount;
    private int recordCount;
    private int submittedBytes;
    private boolean isFinished;

    private record Output(FileChannel channel, ByteBuffer buffer) {}

    /** A synced file, and the number of its records. */
    record Tail(BlobFile file, int recordCount) {}

    /** {@code pacer} gets the size of each part before it goes to the disk, and may block. */
    BlobWriter(int number, Path path, LongConsumer pacer, Semaphore descriptorPermits) {
        this.continuedFile = null;
        this.number = number;
        this.path = path;
        this.pacer = pacer;
        output = openOutput(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        content = new NativeFile(path, descriptorPermits);
    }

    /** Continues the file of {@code tail}, which must accept the references of the caller's flush. */
    BlobWriter(Tail tail, LongConsumer pacer) {
        this.continuedFile = tail.file();
        this.number = continuedFile.number();
        this.path = continuedFile.path();
        this.content = continuedFile.content();
        this.pacer = pacer;
        recordCount = tail.recordCount();
        byteCount = Math.toIntExact(
                Math.ceilDiv(continuedFile.byteCount(), APPEND_ALIGNMENT_BYTES) * APPEND_ALIGNMENT_BYTES);
        submittedBytes = byteCount;
    }

    BlobReference append(ByteReader value, int checksum) {
        int offset = byteCount;
        appendBytes(value);
        return new BlobReference(
                BlobReference.Kind.ORIGINAL, number, offset, value.getRemaining(), checksum, recordCount++);
    }

    int getFileNumber() {
        return number;
    }

    /** Makes the file and its name durable. */
    void syncFile() {
        syncRecords();
        try {
            if (continuedFile == null) {
                Directories.sync(Objects.requireNonNull(path.getParent()));
            }
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    /** Returns once the disk has stored the records so far. */
    void syncRecords() {
        if (output == null) {
            return;
        }
        writeBuffer(output);
        startWriteback(byteCount - submittedBytes);
        try (FileChannel channel = output.channel()) {
            output = null;
            channel.force(false);
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    /** Returns the synced file, which the caller owns. Flush {@code flushNumber} has its references. */
    Tail finishFile(long flushNumber) {
        isFinished = true;
        BlobFile file = continuedFile != null
                ? continuedFile
                : new BlobFile(number, path, new AtomicLong(), content, new SharingState(flushNumber));
        file.syncedBytes().set(byteCount);
        return new Tail(file, recordCount);
    }

    /** Deletes a new file unless it is finished. */
    @Override
    public void close() {
        try {
            if (output != null) {
                output.channel().close();
            }
            if (!isFinished && continuedFile == null) {
                content.close();
                Files.delete(path);
            }
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    private Output openOutput(StandardOpenOption... options) {
        try {
            return new Output(FileChannel.open(path, options).position(byteCount), ByteBuffer.allocate(BUFFER_BYTES));
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    private void appendBytes(ByteReader bytes) {
        if (output == null) {
            output = openOutput(StandardOpenOption.WRITE);
        }
        ByteBuffer buffer = output.buffer();
        for (int offset = 0; offset < bytes.getRemaining(); ) {
            int count = Math.min(buffer.remaining(), bytes.getRemaining() - offset);
            buffer.put(bytes.getArray(), bytes.getPosition() + offset, count);
            offset += count;
            byteCount = Math.addExact(byteCount, count);
            if (!buffer.hasRemaining()) {
                writeBuffer(output);
            }
            if (byteCount - submittedBytes == WRITEBACK_BYTES) {
                startWriteback(WRITEBACK_BYTES);
            }
        }
    }

    private void startWriteback(int length) {
        pacer.accept(length);
        submittedBytes += length;
        content.startWriteback(submittedBytes);
    }

    private void writeBuffer(Output target) {
        ByteBuffer buffer = target.buffer();
        try {
            for (buffer.flip(); buffer.hasRemaining(); ) {
                target.channel().write(buffer);
            }
            buffer.clear();
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    private StorageException createFailure(IOException exception) {
        return FileErrors.translateWriteFailure("cannot write " + path + ": " + exception, exception, path.getParent());
    }
}
