package io.rangeview.storage.rocks;

import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Options;
import org.rocksdb.TablePropertiesCollectorFactory;

/** The options of the view store's rows. Writes are blind and delete often; reads are short key ranges and single rows. See journal/design/view-compaction.md. */
final class ViewTuning {
    /** Busy rows repeat in every file, so merging more files at once rewrites fewer bytes. Uncached pages get slower. */
    private static final int COMPACTION_FILE_COUNT = 8;

    private static final int DELETION_WINDOW_RECORD_COUNT = 1000;

    /** A file with this many deletions in a window is compacted. Ordinary key changes already fill half of an upper level. */
    private static final int COMPACTION_DELETION_COUNT = 750;

    private ViewTuning() {}

    static void tuneRows(Options options, BlockBasedTableConfig table, long bufferBytes, NativeObjects nativeObjects) {
        table.setBlockSize(16 << 10).setFilterPolicy(nativeObjects.register(new BloomFilter(10)));
        options.setLevel0FileNumCompactionTrigger(COMPACTION_FILE_COUNT)
                .setMaxBytesForLevelBase(COMPACTION_FILE_COUNT * bufferBytes);
        options.setTablePropertiesCollectorFactory(
                List.of(nativeObjects.register(TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                        DELETION_WINDOW_RECORD_COUNT, COMPACTION_DELETION_COUNT, 0))));
    }
}
