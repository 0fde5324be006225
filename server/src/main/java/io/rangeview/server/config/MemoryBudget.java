package io.rangeview.server.config;

import io.rangeview.runtime.OperatingSystem;
import io.rangeview.storage.node.RocksStores;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the {@code memory} setting. The JVM's own needs (classes, compiled code, stacks, collector tables) come off
 * first; the heap, direct buffers and RocksDB share the rest.
 *
 * @param extraRowCacheBytes comes on top of {@code totalBytes}. A cached row saves a write its search of the table files. It is 0 by default,
 *     because only the operator knows what the page cache can spare; set it if all base rows then fit. See journal/design/resident-rows.md
 */
public record MemoryBudget(long totalBytes, long extraRowCacheBytes) {
    /**
     * With compact headers, the optimizing compiler of JDK 25.0.3 can zero the first four bytes in a copy of a small, new array, such
     * as a key's table id. Each of the other options prevents that. See journal/design/compact-header-miscompilation.md.
     */
    static final List<String> OBJECT_LAYOUT_OPTIONS = List.of(
            "-XX:+UseCompactObjectHeaders", "-XX:EliminateAllocationArraySizeLimit=0", "-XX:-ReduceBulkZeroing");

    /**
     * With the defaults, the optimizing compiler needs a third more CPU time after a start, and repeats much of that work for each new kind
     * of statement. The compiled code is at most 2% faster for it. See journal/design/compiler-inlining.md.
     */
    private static final List<String> INLINING_OPTIONS = List.of("-XX:InlineSmallCode=1000", "-XX:MaxInlineLevel=8");

    private static final long MEBIBYTE = 1 << 20;

    /** A node with 384 MiB ran out of heap under overload. See journal/design/footprint.md. */
    private static final long MIN_TOTAL_BYTES = 512 * MEBIBYTE;

    private static final long FIXED_JVM_BYTES = 128 * MEBIBYTE;
    private static final long MAX_DIRECT_BYTES = 1024 * MEBIBYTE;

    /** A queue can exceed its limit by one message, and reaching the JVM's limit would stop the node. */
    private static final long DIRECT_SLACK_BYTES = 128 * MEBIBYTE;

    /** A write is copied into the log, a buffer for each peer and a frame for each view. See journal/design/admission-control.md. */
    private static final long HEAP_BYTES_PER_REQUEST_BYTE = 64;

    /** Memory beyond this heap size is more useful as block cache. */
    private static final long MAX_HEAP_BYTES = 8192 * MEBIBYTE;

    private static final long MAX_REASSIGNABLE_STORE_BYTES = 512 * MEBIBYTE;

    /** For metadata, connections, small requests and the collector's free regions. */
    private static final long MIN_UNACCOUNTED_HEAP_BYTES = 28 * MEBIBYTE;

    /**
     * Up to this size G1 would choose regions of 1 MiB, and a full read result, which is just over 1 MiB, would occupy
     * two. See journal/design/admission-control.md.
     */
    private static final long MAX_SMALL_HEAP_BYTES = 2048 * MEBIBYTE;

    /** The largest rows need several contiguous arrays of 16 MiB beside the other live objects. See journal/bugs/memory/largest-rows-exhaust-small-heap.md. */
    private static final long MIN_HEAP_LIMIT_BYTES = 216 * MEBIBYTE;

    /** Of an elastic heap, which then has at least a third of its initial size for the old generation. */
    private static final int MAX_YOUNG_PERCENT = 37;

    private static final int ELASTIC_HEAP_INITIAL_PERCENT = 55;

    /** Collections and trims at this interval keep an idle node 20 to 35 MiB smaller than a minute does. */
    private static final long IDLE_CLEANUP_MILLIS = 12_000;

    private static final long MIN_EARLY_TENURING_HEAP_BYTES = 1300 * MEBIBYTE;

    /** Each arena keeps its own peak of freed memory, so only a large node can afford several. */
    private static final long BYTES_PER_MALLOC_ARENA = 2048 * MEBIBYTE;

    private static final int MAX_MALLOC_ARENA_COUNT = 4;
    private static final long MIN_EAGER_HUGE_PAGE_BYTES = 2048 * MEBIBYTE;

    /** A smaller node needs all its memory to survive overload, and cannot spend any on speed. */
    private static final long MIN_REGULAR_NODE_BYTES = 1024 * MEBIBYTE;

    /** glibc's maximum. A smaller allocation reuses freed memory, whereas a new mapping takes a fault for each page. */
    private static final long MMAP_THRESHOLD_BYTES = 32 * MEBIBYTE;

    /** Below a block of a memtable, so that each flush returns its memory. */
    private static final long SMALL_MMAP_THRESHOLD_BYTES = 128 << 10;

    public MemoryBudget {
        if (totalBytes < MIN_TOTAL_BYTES) {
            throw new ConfigurationException(
                    "memory must be at least " + MIN_TOTAL_BYTES / MEBIBYTE + "m, got " + totalBytes / MEBIBYTE + "m");
        }
    }

    /** Parses a size such as {@code 1g}. */
    public static MemoryBudget parseSize(String text) {
        return new MemoryBudget(Units.parseByteCount("memory", text), 0);
    }

    public MemoryBudget withExtraRowCacheBytes(long byteCount) {
        return new MemoryBudget(totalBytes, byteCount);
    }

    /** Returns the budget of the whole process. */
    public long getProcessBytes() {
        return totalBytes + extraRowCacheBytes;
    }

    /** Returns the share of the heap and of the stores' unflushed writes, without the part that those take from {@link #getStoreBytes}. */
    public long getHeapBytes() {
        return Math.min(MAX_HEAP_BYTES, getSharedBytes() / 2);
    }

    /** Returns the size of the largest request that the heap can take while other large ones are in progress. */
    public long getMaxRequestBytes() {
        return getHeapBytes() / HEAP_BYTES_PER_REQUEST_BYTE;
    }

    /** Returns the budget of socket buffers, half for internode queues and half for CQL. */
    public long getDirectBytes() {
        return Math.min(MAX_DIRECT_BYTES, getSharedBytes() / 6);
    }

    public long getInternodeQueueBytes() {
        return getDirectBytes() / 2;
    }

    public long getCqlBufferBytes() {
        return getDirectBytes() - getInternodeQueueBytes();
    }

    /** Returns the budget of both stores: caches, flushes and, in a small node, a part of the unflushed writes. */
    public long getStoreBytes() {
        return getSharedBytes() - getHeapBytes() - getDirectBytes();
    }

    /** Returns the heap's share. It is the JVM's limit, unless it is below {@link #MIN_HEAP_LIMIT_BYTES}. */
    public long getMaxHeapBytes() {
        return getHeapBytes()
                + getReassignableStoreBytes()
                - getExtraViewCacheBytes()
                - RocksStores.computeUnflushedBytes(getStoreBytes());
    }

    /** Returns the heap that is left for requests, replication and maintenance, which is the root of the memory accounts. */
    public long getAccountedHeapBytes() {
        long freeBytes = getMaxHeapBytes() - getStoreHeapBytes();
        return Math.min(freeBytes - Math.max(MIN_UNACCOUNTED_HEAP_BYTES, freeBytes / 8), getMaxHeapBytes() / 5 * 4);
    }

    /** Returns the part of {@link #getStoreBytes} that caches view rows because the heap's share covers the unflushed writes. */
    public long getExtraViewCacheBytes() {
        return isSmallNode() ? 0 : getReassignableStoreBytes();
    }

    /** Returns the resident memory up to which the row cache may exceed its share, or 0. The rest absorbs a burst until the cache has shrunk. */
    public long getCacheGrowthLimitBytes() {
        return isSmallNode() ? 0 : getProcessBytes() - totalBytes / 32;
    }

    /** Returns whether the node does without huge pages until it has had load. */
    public boolean defersHugePages() {
        return usesHugePages() && totalBytes < MIN_EAGER_HUGE_PAGE_BYTES;
    }

    /** Returns the options of the {@code java} command that runs a node within this budget. */
    public List<String> getJvmOptions() {
        long heapMebibytes = getMaxHeapBytes() / MEBIBYTE;
        List<String> options = new ArrayList<>(List.of(
                "-Xms" + getMinHeapBytes() / MEBIBYTE + "m",
                "-Xmx" + Math.max(heapMebibytes, MIN_HEAP_LIMIT_BYTES / MEBIBYTE) + "m",
                "-XX:MaxDirectMemorySize=" + (getDirectBytes() + DIRECT_SLACK_BYTES) / MEBIBYTE + "m",
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=15",
                // Without collections, an idle node would in time touch its whole young generation.
                "-XX:G1PeriodicGCInterval=" + (hasElasticHeap() ? IDLE_CLEANUP_MILLIS : 60_000),
                // Unloading makes each remark pause take 15 ms instead of 1.5, and a node has no classes to unload.
                "-XX:-ClassUnloadingWithConcurrentMark",
                "-XX:+ExitOnOutOfMemoryError",
                // The statistics file is memory-mapped, so a busy disk could block a safepoint.
                "-XX:+PerfDisableSharedMem",
                // Relocation would make all 54 MiB of the class data archives resident.
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:ArchiveRelocationMode=0",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        options.addAll(OBJECT_LAYOUT_OPTIONS);
        options.addAll(INLINING_OPTIONS);
        if (getMaxHeapBytes() <= MAX_SMALL_HEAP_BYTES) {
            options.add("-XX:G1HeapRegionSize=4m");
        }
        if (getMaxHeapBytes() < MIN_HEAP_LIMIT_BYTES) {
            // The heap then exceeds its share for large objects, and not to save collections.
            options.addAll(List.of("-XX:MaxNewSize=" + heapMebibytes * 3 / 5 + "m", "-XX:GCTimeRatio=1"));
        }
        if (getMaxHeapBytes() < MIN_EARLY_TENURING_HEAP_BYTES) {
            // The queues' survivors exceed the default tenth, and a failed evacuation ends in a full collection.
            // An elastic heap also has its uncommitted part.
            options.add("-XX:G1ReservePercent=" + (hasElasticHeap() ? 10 : 25));
        } else {
            // Collections are seconds apart, so what survives two is long-lived. See
            // journal/design/garbage-collection.md.
            options.add("-XX:MaxTenuringThreshold=1");
        }
        if (!isSmallNode()) {
            // With a heap of up to 512 MiB, Netty would call malloc for each buffer above 16 KiB. The event loop then
            // waits whenever a preempted background thread holds the arena's lock.
            options.add("-Dio.netty.allocator.lowMemory=false");
        }
        if (isSmallNode() && OperatingSystem.isLinux()) {
            // Flushes, compactions and the compiler leave about 50 MiB free within malloc's heap.
            options.add("-XX:TrimNativeHeapInterval=2000");
        }
        if (hasElasticHeap() && OperatingSystem.isLinux()) {
            options.add("-XX:TrimNativeHeapInterval=" + IDLE_CLEANUP_MILLIS);
        }
        if (hasElasticHeap()) {
            options.addAll(List.of(
                    "-XX:MaxNewSize=" + heapMebibytes * MAX_YOUNG_PERCENT / 100 + "m",
                    // The heap follows the live objects, which stay well below the threshold that starts a marking.
                    "-XX:MinHeapFreeRatio=40",
                    "-XX:MaxHeapFreeRatio=50",
                    "-XX:GCTimeRatio=6",
                    // What survives two collections is long-lived.
                    "-XX:MaxTenuringThreshold=2",
                    // With the adaptive threshold, G1 would mark a small heap continuously.
                    "-XX:-G1UseAdaptiveIHOP",
                    "-XX:InitiatingHeapOccupancyPercent=70"));
        }
        if (usesHugePages()) {
            options.add("-XX:+UseTransparentHugePages");
        }
        if (usesHugePages() && !defersHugePages()) {
            // The first touch of a huge page can take 10 ms in a virtual machine, and would lengthen the pauses.
            options.add("-XX:+AlwaysPreTouch");
        }
        return options;
    }

    /**
     * Returns the value of {@code GLIBC_TUNABLES} for a node. By default, glibc keeps freed memory in up to eight arenas per
     * core, which exceeds the budget. See journal/design/footprint.md.
     */
    public String getMallocTunables() {
        long thresholdBytes = isSmallNode() ? SMALL_MMAP_THRESHOLD_BYTES : MMAP_THRESHOLD_BYTES;
        return "glibc.malloc.arena_max=" + Math.clamp(totalBytes / BYTES_PER_MALLOC_ARENA, 1, MAX_MALLOC_ARENA_COUNT)
                + ":glibc.malloc.mmap_threshold=" + thresholdBytes + ":glibc.malloc.trim_threshold="
                + 2 * thresholdBytes + (usesHugePages() ? ":glibc.malloc.hugetlb=1" : "");
    }

    private long getMinHeapBytes() {
        return hasElasticHeap() ? getMaxHeapBytes() / 100 * ELASTIC_HEAP_INITIAL_PERCENT : getMaxHeapBytes();
    }

    /** Most of a write's time is cache and TLB misses, but a small node cannot afford to round its memory up. */
    private boolean usesHugePages() {
        return !isSmallNode() && OperatingSystem.isLinux();
    }

    /** Such a heap expands only under overload. Otherwise the stores' pages have that memory. See journal/design/cache-memory.md. */
    private boolean hasElasticHeap() {
        return !isSmallNode() && totalBytes < MIN_EAGER_HUGE_PAGE_BYTES;
    }

    private boolean isSmallNode() {
        return totalBytes < MIN_REGULAR_NODE_BYTES;
    }

    /** Returns the heap for the copies that checkpoints make, and for the index of the pages. The stores keep growing beyond the largest heap. */
    private long getStoreHeapBytes() {
        return RocksStores.computeUnflushedBytes(getStoreBytes()) / 3
                + Math.min(getStoreBytes() / 32, MAX_HEAP_BYTES / 5);
    }

    private long getReassignableStoreBytes() {
        return Math.min(MAX_REASSIGNABLE_STORE_BYTES, getStoreBytes() / 4);
    }

    private long getSharedBytes() {
        return totalBytes - FIXED_JVM_BYTES - totalBytes / 32;
    }
}
