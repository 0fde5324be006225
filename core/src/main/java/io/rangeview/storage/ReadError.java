package io.rangeview.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.rangeview.runtime.OperatingSystem;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/**
 * The errors with which Linux reports that a device or a file system could not deliver stored bytes. A buffered read gives EIO for most, but a
 * direct read gives the value in {@code blk_errors} of block/blk-core.c. The rest of that table, such as ENOMEM, EBUSY, EAGAIN and EINVAL,
 * says nothing about the data. The numbers are equal on x86-64 and ARM64. See journal/bugs/drift/medium-error-stops-node.md.
 */
public enum ReadError {
    EIO(5, "Input/output error"),
    /** The device is gone. */
    ENXIO(6, "No such device or address"),
    /** The device is offline. */
    ENODEV(19, "No such device"),
    /** Another host has reserved the device. */
    EBADE(52, "Invalid exchange"),
    /** A bad sector. */
    ENODATA(61, "No data available"),
    /** The device has exceeded a command's duration limit. */
    ETIME(62, "Timer expired"),
    /** The path to the device has failed. */
    ENOLINK(67, "Link has been severed"),
    /** A checksum of ext4's metadata does not match. */
    EBADMSG(74, "Bad message"),
    /** A retry of the device mapper. */
    EREMCHG(78, "Remote address changed"),
    /** A sector's protection information does not match. */
    EILSEQ(84, "Invalid or incomplete multibyte or wide character"),
    ETIMEDOUT(110, "Connection timed out"),
    /** The metadata of ext4 or XFS is corrupt. */
    EUCLEAN(117, "Structure needs cleaning"),
    /** The device itself has failed. */
    EREMOTEIO(121, "Remote I/O error");

    private final int errno;
    private final String englishText;

    ReadError(int errno, String englishText) {
        this.errno = errno;
        this.englishText = englishText;
    }

    /** Returns whether {@code message} names one of these errors. Java and RocksDB report an errno only through the text of strerror. */
    public static boolean isNamedIn(String message) {
        return Arrays.stream(values())
                .anyMatch(error -> message.contains(error.englishText)
                        || (OperatingSystem.isLinux() && message.contains(describeErrno(error.errno))));
    }

    /** Returns the text of strerror, which depends on the C library and the locale. */
    @SuppressWarnings("restricted")
    public static String describeErrno(int errno) {
        Linker linker = Linker.nativeLinker();
        MethodHandle strerror = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("strerror"), FunctionDescriptor.of(ADDRESS, JAVA_INT));
        try {
            return ((MemorySegment) strerror.invokeExact(errno))
                    .reinterpret(Integer.MAX_VALUE)
                    .getString(0);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call strerror for errno " + errno, failure);
        }
    }

    public int getErrno() {
        return errno;
    }
}
