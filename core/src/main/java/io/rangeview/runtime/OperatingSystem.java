package io.rangeview.runtime;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Access to the features of Linux that the JDK does not offer. */
public final class OperatingSystem {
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
}
