package io.rangeview.storage.blob;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.rangeview.runtime.OperatingSystem;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.io.FileCalls;
import io.rangeview.storage.io.Libc;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.StampedLock;

/**
 * A file that is open for reading, without the kernel's readahead. Thread-safe. A {@code FileChannel} can neither advise
 * the page cache nor start writeback, and the interruption of one reader would close it for all.
 */
public final class NativeFile implements AutoCloseable {
    private static final int POSIX_FADV_RANDOM = 1;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int SYNC_FILE_RANGE_WAIT_BEFORE = 1;
    private static final int SYNC_FILE_RANGE_WRITE = 2;

    private static final FileCalls CALLS = new FileCalls();
    private static final MethodHandle FADVISE = linkHint("posix_fadvise");
    private static final MethodHandle SYNC_FILE_RANGE = linkHint("sync_file_range");

    private static final int NO_DESCRIPTOR = -1;

    private final Path path;
    private final Semaphore descriptorPermits;
    private final int retainedDescriptor;

    /** Held shared during each call, so that none uses a descriptor that has been closed and reused. */
    private final StampedLock usageLock = new StampedLock();

    private boolean isClosed;

    private interface DescriptorCall {
        long call(int descriptor) throws Throwable;
    }

    /** Keeps the file open if it gets one of {@code descriptorPermits}, and otherwise opens it for each call. */
    public NativeFile(Path path, Semaphore descriptorPermits) {
        this.path = path;
        this.descriptorPermits = descriptorPermits;
        int descriptor = openDescriptor();
        if (descriptorPermits.tryAcquire()) {
            retainedDescriptor = descriptor;
        } else {
            retainedDescriptor = NO_DESCRIPTOR;
            CALLS.close(descriptor);
        }
    }

    /** Reads {@code length} bytes from {@code offset} into the start of {@code output}, unless the file ends before that. */
    boolean tryReadBytes(long offset, byte[] output, int length, SegmentAllocator allocator) {
        MemorySegment callState = allocator.allocate(Libc.CALL_STATE);
        MemorySegment buffer = allocator.allocate(length);
        for (MemorySegment rest = buffer; rest.byteSize() > 0; ) {
            long byteCount = readOnce(callState, rest, offset + length - rest.byteSize());
            if (byteCount == 0) {
                return false;
            } else if (byteCount > 0) {
                rest = rest.asSlice(byteCount);
            } else {
                throw createFailure("read", byteCount);
            }
        }
        MemorySegment.copy(buffer, JAVA_BYTE, 0, output, 0, length);
        return true;
    }

    /** Starts to read a part of the file into the page cache. */
    public void prefetch(long offset, long length) {
        use(descriptor -> (int) FADVISE.invokeExact(descriptor, offset, length, POSIX_FADV_WILLNEED));
    }

    /**
     * Waits for the writes in progress, and starts to write the dirty pages before {@code endOffset}. Only a sync makes them
     * durable, or reports a failure.
     */
    public void startWriteback(long endOffset) {
        int flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE;
        use(descriptor -> (int) SYNC_FILE_RANGE.invokeExact(descriptor, 0L, endOffset, flags));
    }

    @Override
    public void close() {
        long stamp = usageLock.writeLock();
        try {
            if (!isClosed) {
                isClosed = true;
                if (retainedDescriptor != NO_DESCRIPTOR) {
                    CALLS.close(retainedDescriptor);
                    descriptorPermits.release();
                }
            }
        } finally {
            usageLock.unlockWrite(stamp);
        }
    }

    private long readOnce(MemorySegment callState, MemorySegment output, long offset) {
        return use(descriptor -> CALLS.pread(callState, descriptor, output, offset));
    }

    private long use(DescriptorCall call) {
        long stamp = usageLock.readLock();
        try {
            if (isClosed) {
                throw new StorageException(path + " is closed");
            }
            int descriptor = retainedDescriptor == NO_DESCRIPTOR ? openDescriptor() : retainedDescriptor;
            try {
                return Libc.invoke(() -> call.call(descriptor));
            } finally {
                if (retainedDescriptor == NO_DESCRIPTOR) {
                    CALLS.close(descriptor);
                }
            }
        } finally {
            usageLock.unlockRead(stamp);
        }
    }

    private int openDescriptor() {
        int descriptor = (int) CALLS.open(path, FileCalls.O_RDONLY);
        if (descriptor < 0) {
            throw createFailure("open", descriptor);
        }
        Libc.invoke(() -> (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_RANDOM));
        return descriptor;
    }

    private StorageException createFailure(String operation, long negatedErrno) {
        IOException failure = FileErrors.createFailure((int) -negatedErrno, path);
        return FileErrors.translateReadFailure(
                "cannot " + operation + " " + path + ": " + failure, failure, path, path.getParent());
    }

    /** Links a function of a descriptor, an offset, a length and flags, which does nothing outside Linux. */
    private static MethodHandle linkHint(String name) {
        FunctionDescriptor signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        return OperatingSystem.isLinux() ? Libc.link(name, signature) : MethodHandles.empty(signature.toMethodType());
    }
}
