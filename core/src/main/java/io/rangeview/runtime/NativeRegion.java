package io.rangeview.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/** Zeroed native memory whose pages become resident at their first use, whereas an {@link Arena} touches all that it allocates. */
public final class NativeRegion implements AutoCloseable {
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    /** A multiple of the page sizes of x86-64 and ARM64. */
    private static final long PAGE_BYTES = 64 << 10;

    private final Arena arena;
    private final MemorySegment memory;

    @SuppressWarnings("MustBeClosedChecker") // close() closes it.
    public NativeRegion(long byteCount) {
        this(byteCount, Arena.ofShared());
    }

    /** The memory lives as long as {@code arena}. */
    @SuppressWarnings("restricted")
    public NativeRegion(long byteCount, Arena arena) {
        this.arena = arena;
        var address = (MemorySegment) callFunction(
                "calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG), 1L, Math.max(1, byteCount));
        if (address.address() == 0) {
            throw new OutOfMemoryError("calloc of " + byteCount + " bytes failed");
        }
        memory = address.reinterpret(
                byteCount, arena, _ -> callFunction("free", FunctionDescriptor.ofVoid(ADDRESS), address));
    }

    public MemorySegment getMemory() {
        return memory;
    }

    /** Returns the whole pages from {@code offset} on to the operating system. Their content is lost, and they stay usable. */
    public void releasePagesFrom(long offset) {
        advisePages(offset, MADV_DONTNEED);
    }

    /** Asks Linux for transparent huge pages, which glibc does only for its largest allocations and its main arena. */
    public void requestHugePages() {
        if (OperatingSystem.isLinux()) {
            advisePages(0, MADV_HUGEPAGE);
        }
    }

    /** Returns the pages that glibc's allocator has free to the operating system. Other threads' allocations wait meanwhile. */
    public static void trimAllocator() {
        if (Linker.nativeLinker().defaultLookup().find("malloc_trim").isPresent()) {
            callFunction("malloc_trim", FunctionDescriptor.of(JAVA_INT, JAVA_LONG), 0L);
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    private void advisePages(long offset, int advice) {
        long start = Math.ceilDiv(memory.address() + offset, PAGE_BYTES) * PAGE_BYTES;
        long end = (memory.address() + memory.byteSize()) / PAGE_BYTES * PAGE_BYTES;
        if (start < end) {
            callFunction(
                    "madvise",
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT),
                    start,
                    end - start,
                    advice);
        }
    }

    private static Object callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
        try {
            return OperatingSystem.findFunction(name, descriptor).invokeWithArguments(arguments);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call " + name, failure);
        }
    }
}
