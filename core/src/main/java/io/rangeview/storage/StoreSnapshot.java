package io.rangeview.storage;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import java.util.List;
import java.util.Map;

/** An unchanging view of all families of a {@link Store}. Close its iterators before the snapshot. */
public interface StoreSnapshot extends StoreReader, AutoCloseable {
    /**
     * Declares that all later reads are within {@code rangesByFamily}, so that the snapshot can release the memory that
     * holds other keys. A snapshot that stays open for seconds calls this, before another thread uses it.
     */
    default void narrowTo(Map<Family, List<KeyRange>> rangesByFamily) {}

    /**
     * As {@link #narrowTo}, for a snapshot that {@link #pinsObsoleteMemory} and that a client keeps open. All of those share one
     * memory limit, and the caller must spill or close one for which this returns false.
     */
    default boolean tryRetainRanges(Map<Family, List<KeyRange>> rangesByFamily) {
        narrowTo(rangesByFamily);
        return true;
    }

    /**
     * As {@link #tryRetainRanges}, after that has returned false, but within a limit of disk space. The ranges of each family are
     * ascending and disjoint. It blocks on the disk.
     */
    default boolean trySpillRanges(Map<Family, List<KeyRange>> rangesByFamily) {
        return false;
    }

    /** Starts to read the large cells that have {@code keys}, most of which should ascend. It blocks on the disk. */
    default LargeCellScan scanLargeCells(List<byte[]> keys) {
        return position -> {
            byte[] value = get(Family.LARGE_CELLS, keys.get(position));
            return new LargeCellScan.Value(position, new ByteReader(value == null ? new byte[0] : value));
        };
    }

    /** Returns whether the snapshot holds flushed writes in memory that the store no longer needs. Never blocks. */
    default boolean pinsObsoleteMemory() {
        return false;
    }

    @Override
    void close();
}
