package io.rangeview.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.rangeview.runtime.OperatingSystem;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * The system calls on a file descriptor. Each returns its result, or a negated errno. A {@code FileChannel} lacks some, and the interruption
 * of one thread would close it for all. Tests override the methods to inject faults.
 */
public class FileCalls {
    public static final int O_RDONLY = 0;
    static final int O_RDWR = 2;
    static final int EPERM = 1;
    static final int EINVAL = 22;
    static final int EOPNOTSUPP = 95;

    /** No flag outside Linux. */
    static final int O_DIRECT =
            !OperatingSystem.isLinux() ? 0 : "aarch64".equals(System.getProperty("os.arch")) ? 0x10000 : 0x4000;

    /** Only the file's owner may use it. No flag outside Linux. */
    static final int O_NOATIME = OperatingSystem.isLinux() ? 0x40000 : 0;

    /** FALLOC_FL_PUNCH_HOLE with FALLOC_FL_KEEP_SIZE. */
    static final int PUNCH_HOLE = 3;

    private static final FunctionDescriptor TRANSFER =
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle OPEN =
            Libc.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle PREAD = Libc.linkFunction("pread", TRANSFER);
    private static final MethodHandle PWRITE = Libc.linkFunction("pwrite", TRANSFER);
    private static final MethodHandle SYNC = Libc.linkFunction(
            OperatingSystem.isLinux() ? "fdatasync" : "fsync", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle CLOSE = Libc.link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    public long open(Path path, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment callState = arena.allocate(Libc.CALL_STATE);
            MemorySegment name = arena.allocateFrom(path.toString());
            return Libc.invokeChecked(callState, () -> (int) OPEN.invokeExact(callState, name, flags));
        }
    }

    public long pread(MemorySegment callState, int descriptor, MemorySegment output, long offset) {
        return Libc.invokeChecked(
                callState, () -> (long) PREAD.invokeExact(callState, descriptor, output, output.byteSize(), offset));
    }

    public void close(int descriptor) {
        Libc.invoke(() -> (int) CLOSE.invokeExact(descriptor));
    }

    long pwrite(MemorySegment callState, int descriptor, MemorySegment input, long offset) {
        return Libc.invokeChecked(
                callState, () -> (long) PWRITE.invokeExact(callState, descriptor, input, input.byteSize(), offset));
    }

    long fdatasync(MemorySegment callState, int descriptor) {
        return Libc.invokeChecked(callState, () -> (int) SYNC.invokeExact(callState, descriptor));
    }

    long fallocate(MemorySegment callState, int descriptor, int mode, long offset, long length) {
        return OperatingSystem.isLinux()
                ? Libc.invokeChecked(
                        callState, () -> (int) Linux.FALLOCATE.invokeExact(callState, descriptor, mode, offset, length))
                : -EOPNOTSUPP;
    }

    /** Linked at the first use. */
    private static final class Linux {
        private static final MethodHandle FALLOCATE = Libc.linkFunction(
                "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    }
}
