package io.rangeview.storage.rocks;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Options;

/** The options of the base store's rows and change log. Every write first reads its row by key. */
final class BaseTuning {
    private static final long MIB = 1 << 20;

    private BaseTuning() {}

    static void tuneRows(Options options, BlockBasedTableConfig table, long bufferBytes, NativeObjects nativeObjects) {
        // A block that starts anywhere spans two pages.
        table.setFilterPolicy(nativeObjects.register(new BloomFilter(10))).setBlockAlign(true);
        options.setMaxBytesForLevelBase(4 * bufferBytes);
    }

    /** Every flush overlaps all prefixes and so rewrites the first level. Keeping that level small makes it cheap. */
    static void tuneChangeLog(Options options, BlockBasedTableConfig table) {
        table.setBlockSize(32 << 10);
        options.setLevel0FileNumCompactionTrigger(8)
                .setMaxBytesForLevelBase(32 * MIB)
                .setTargetFileSizeBase(16 * MIB);
    }
}
