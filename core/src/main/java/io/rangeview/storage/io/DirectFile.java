package io.rangeview.storage.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.ReferenceCounter;
import io.rangeview.storage.StorageException;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;

/** A {@link BlockFile} with direct I/O, or with the page cache on a file system that refuses that. */
public final class DirectFile implements BlockFile {
    private final Path path;
    private final BlockReader reader;
    private final FileCalls calls;
    private final TransferBuffers buffers;
    private final int descriptor;

    /** Each call holds a reference, so that none uses a descriptor that has been closed and reused. */
    private final ReferenceCounter references = new ReferenceCounter();

    private final AtomicBoolean isClosed = new AtomicBoolean();

    DirectFile(Path path, BlockReader reader, FileCalls calls, TransferBuffers buffers) {
        this.path = path;
        this.reader = reader;
        this.calls = calls;
        this.buffers = buffers;
        // Otherwise the first read after each write updates the access time, and so may wait for the file system's
        // journal.
        int flags = FileCalls.O_RDWR | FileCalls.O_DIRECT | FileCalls.O_NOATIME;
        long result = calls.open(path, flags);
        if (result == -FileCalls.EPERM) {
            flags &= ~FileCalls.O_NOATIME;
            result = calls.open(path, flags);
        }
        if (result == -FileCalls.EINVAL) {
            result = calls.open(path, flags & ~FileCalls.O_DIRECT);
        }
        if (result < 0) {
            throw translateReadFailure("open " + path, FileErrors.createFailure((int) -result, path));
        }
        this.descriptor = (int) result;
    }

    @Override
    public long getSize() {
        try {
            return Files.size(path);
        } catch (IOException failure) {
            throw translateReadFailure("read the size of " + path, failure);
        }
    }

    @Override
    public void readBytes(long offset, byte[] output, int length) {
        readBytes(offset, output, 0, length);
    }

    void readBytes(long offset, byte[] output, int outputOffset, int length) {
        for (int position = 0; position < length; ) {
            int start = position;
            position += (int) call(buffer -> {
                MemorySegment bytes = buffer.bytes().asSlice(0, Math.min(length - start, TransferBuffers.BUFFER_BYTES));
                int byteCount = checkReadResult(
                        calls.pread(buffer.callState(), descriptor, bytes, offset + start), offset + start);
                MemorySegment.copy(bytes, JAVA_BYTE, 0, output, outputOffset + start, byteCount);
                return byteCount;
            });
        }
    }

    @Override
    public void queueRead(long offset, int length, ReadCallback callback) {
        reader.queueRead(this, offset, length, callback);
    }

    @Override
    public void writeBytes(long offset, byte[] input, int length) {
        for (int position = 0; position < length; ) {
            int start = position;
            long result = call(buffer -> {
                int byteCount = Math.min(length - start, TransferBuffers.BUFFER_BYTES);
                MemorySegment.copy(input, start, buffer.bytes(), JAVA_BYTE, 0, byteCount);
                return calls.pwrite(
                        buffer.callState(), descriptor, buffer.bytes().asSlice(0, byteCount), offset + start);
            });
            checkWriteResult("write", result);
            if (result < PAGE_BYTES) {
                throw new StorageException(
                        "cannot write " + path + ": only " + result + " bytes at offset " + (offset + start));
            }
            position += roundDownToPages(result);
        }
    }

    @Override
    public void allocateSpace(long offset, long length) {
        changeSpace("allocate space in", 0, offset, length);
    }

    @Override
    public void releaseSpace(long offset, long length) {
        changeSpace("release space of", FileCalls.PUNCH_HOLE, offset, length);
    }

    @Override
    public void sync() {
        checkWriteResult("sync", call(buffer -> calls.fdatasync(buffer.callState(), descriptor)));
    }

    @Override
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            releaseDescriptor();
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }

    /** Returns the descriptor, which stays open until {@link #releaseDescriptor}. */
    int acquireDescriptor() {
        if (isClosed.get() || !references.tryAddReference()) {
            throw new StorageException(path + " is closed");
        }
        return descriptor;
    }

    void releaseDescriptor() {
        if (references.releaseReference()) {
            calls.close(descriptor);
        }
    }

    /** Returns the bytes of the whole pages that a read at {@code offset} has delivered, or throws if there is none. */
    int checkReadResult(long result, long offset) {
        if (result >= PAGE_BYTES) {
            return roundDownToPages(result);
        }
        throw translateReadFailure(
                "read " + path + " at offset " + offset,
                result < 0
                        ? FileErrors.createFailure((int) -result, path)
                        : new EOFException("the file ends after " + result + " bytes"));
    }

    private static int roundDownToPages(long byteCount) {
        return (int) (byteCount / PAGE_BYTES * PAGE_BYTES);
    }

    private void changeSpace(String operation, int mode, long offset, long length) {
        long result = call(buffer -> calls.fallocate(buffer.callState(), descriptor, mode, offset, length));
        if (result != -FileCalls.EOPNOTSUPP) {
            checkWriteResult(operation, result);
        }
    }

    private long call(ToLongFunction<TransferBuffers.Buffer> systemCall) {
        var _ = acquireDescriptor();
        TransferBuffers.Buffer buffer = buffers.acquireBuffer();
        try {
            return systemCall.applyAsLong(buffer);
        } finally {
            buffers.releaseBuffer(buffer);
            releaseDescriptor();
        }
    }

    private void checkWriteResult(String operation, long result) {
        if (result < 0) {
            IOException failure = FileErrors.createFailure((int) -result, path);
            throw FileErrors.translateWriteFailure(
                    "cannot " + operation + " " + path + ": " + failure, failure, path.getParent());
        }
    }

    private StorageException translateReadFailure(String operation, IOException failure) {
        StorageException result = FileErrors.translateReadFailure(
                "cannot " + operation + ": " + failure, failure, path, path.getParent());
        return result instanceof CorruptionException damage
                ? damage.confineToTableFiles(List.of(String.valueOf(path.getFileName())))
                : result;
    }
}
