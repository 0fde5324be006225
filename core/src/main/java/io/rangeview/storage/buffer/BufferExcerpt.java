package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.WriteSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongConsumer;

/** Copies some key ranges of {@link WriteBuffer}s into a small one, so that a long scan does not keep them on the heap. */
final class BufferExcerpt {
    private static final int PAGE_VERSION_COUNT = 256;
    private static final long EXPECTED_BYTES = 2 << 20;
    private static final long VERSION_OVERHEAD_BYTES = 64;
    private static final long FIRST_CHUNK_BYTES = 64 << 10;

    private final WriteBuffer excerpt = new WriteBuffer(new ChunkPool(EXPECTED_BYTES));
    private final Map<Family, List<KeyRange>> rangesByFamily;

    BufferExcerpt(Map<Family, List<KeyRange>> rangesByFamily) {
        this.rangesByFamily = rangesByFamily;
    }

    /** Adds the state of {@code buffer} at the pinned {@code sequence}, over that of the buffers added before. */
    void addBuffer(WriteBuffer buffer, long sequence) {
        WriteSet writes = new WriteSet();
        rangesByFamily.forEach((family, ranges) -> {
            for (WriteBuffer.RangeDeletion deletion : buffer.listRangeDeletions(family, sequence)) {
                writes.deleteRange(family, deletion.start(), deletion.end());
            }
            ranges.forEach(keys -> addVersions(buffer, sequence, family, keys, writes));
        });
        excerpt.write(writes);
    }

    /** Returns about the most heap that {@link #addBuffer} takes. */
    static long estimatePeakBytes(WriteBuffer buffer, long sequence, Map<Family, List<KeyRange>> rangesByFamily) {
        Versions versions = buffer.getVersions();
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        LongConsumer counter = version -> sizes.accept(VERSION_OVERHEAD_BYTES + versions.countBytes(version));
        rangesByFamily.forEach(
                (family, ranges) -> ranges.forEach(keys -> forEachVersion(buffer, sequence, family, keys, counter)));
        // Each version is copied into a write set, and from there into the excerpt.
        return 2 * sizes.getSum() + (sizes.getCount() == 0 ? 0 : FIRST_CHUNK_BYTES);
    }

    WriteBuffer getBuffer() {
        return excerpt;
    }

    private static void addVersions(WriteBuffer buffer, long sequence, Family family, KeyRange keys, WriteSet writes) {
        Versions versions = buffer.getVersions();
        forEachVersion(buffer, sequence, family, keys, version -> {
            if (versions.isDeletion(version)) {
                writes.delete(family, versions.copyKey(version));
            } else {
                writes.put(family, versions.copyKey(version), versions.copyValue(version));
            }
        });
    }

    static void forEachVersion(WriteBuffer buffer, long sequence, Family family, KeyRange keys, LongConsumer action) {
        long[] pageVersions = new long[PAGE_VERSION_COUNT];
        Scan remainder = keys.isEmpty() ? null : new Scan(keys.start(), keys.end(), false, true);
        while (remainder != null) {
            WriteBuffer.VersionPage page = buffer.readVersions(family, remainder, sequence, pageVersions);
            for (int index = 0; index < page.count(); index++) {
                long version = pageVersions[index];
                if (version != Arena.NULL_ADDRESS) {
                    action.accept(version);
                }
            }
            remainder = page.remainder();
        }
    }
}
