package io.rangeview.runtime;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Access to the features of Linux that the JDK does not offer. */
public final class OperatingSystem {
    /** The size of {@code struct statvfs} in 64-bit Linux, and the indexes of {@code f_files} and {@code f_favail}, in words. */
    private static final int STATVFS_WORD_COUNT = 14;

    private static final int TOTAL_INODES_INDEX = 5;
    private static final int FREE_INODES_INDEX = 7;
    private static final @Nullable MethodHandle STATVFS =
            isLinux() ? findFunction("statvfs", ValueLayout.ADDRESS, ValueLayout.ADDRESS) : null;

    /** The inodes of one volume. */
    public record InodeUsage(long totalCount, long freeCount) {
        static final InodeUsage UNLIMITED = new InodeUsage(Long.MAX_VALUE, Long.MAX_VALUE);

        public int computeUsedPercent() {
            return (int) (100.0 * (totalCount - freeCount) / totalCount);
        }
    }

    private OperatingSystem() {}

    public static boolean isLinux() {
        return "Linux".equals(System.getProperty("os.name"));
    }

    /** Returns the resident set size of this process. */
    public static long readResidentBytes() throws IOException {
        return readStatusField("VmRSS") << 10;
    }

    /** Lets only the owner access the files and directories that this process creates from now on, also in native code. */
    public static void restrictNewFilesToOwner() {
        try {
            var _ = (int) findFunction("umask", ValueLayout.JAVA_INT).invokeExact(0b000_111_111);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call umask", failure);
        }
    }

    /** Returns the inodes of the volume of {@code path}. Both counts are {@link Long#MAX_VALUE} if it reports no limit. */
    public static InodeUsage readInodeUsage(Path path) {
        if (STATVFS == null) {
            return InodeUsage.UNLIMITED;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment result = arena.allocate(ValueLayout.JAVA_LONG, STATVFS_WORD_COUNT);
            int status = (int) STATVFS.invokeExact(arena.allocateFrom(path.toString()), result);
            long freeCount = result.getAtIndex(ValueLayout.JAVA_LONG, FREE_INODES_INDEX);
            long totalCount = result.getAtIndex(ValueLayout.JAVA_LONG, TOTAL_INODES_INDEX);
            // Btrfs reports no total, and CephFS reports -1 as the free count.
            return status != 0 || totalCount == 0 || freeCount < 0
                    ? InodeUsage.UNLIMITED
                    : new InodeUsage(totalCount, freeCount);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call statvfs for " + path, failure);
        }
    }

    /** Returns 0 if the kernel does not report the field. */
    static long readStatusField(String name) throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(name + ":"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    /** Returns a function of the C library that returns an {@code int}. */
    static MethodHandle findFunction(String name, MemoryLayout... parameters) {
        return findFunction(name, FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
    }

    @SuppressWarnings("restricted")
    static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    /** Returns the option for direct I/O. It is in the optional module {@code jdk.unsupported}, for whose classes javac's warning cannot be suppressed. */
    public static OpenOption getDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }
}
