package io.rangeview.storage.rocks;

import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.TablePropertiesCollectorFactory;

/** The options of the view store's rows. Writes are blind and delete often; reads are short key ranges. */
final class ViewTuning {
    private ViewTuning() {}

    static void tuneRows(Options options, BlockBasedTableConfig table, long bufferBytes, NativeObjects nativeObjects) {
        table.setBlockSize(16 << 10);
        options.setMaxBytesForLevelBase(4 * bufferBytes);
        options.setTablePropertiesCollectorFactory(List.of(nativeObjects.register(
                TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(1000, 500, 0))));
    }
}
