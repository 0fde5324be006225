package io.rangeview.storage.rocks;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.rocksdb.LRUCache;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/** The table files of a store that nothing else has open. It opens although some are damaged or missing, and runs no compaction. */
public final class TableFiles implements AutoCloseable {
    private static final long MEMORY_BYTES = 8 << 20;

    private final NativeObjects nativeObjects = new NativeObjects();
    private final FlushPacer pacer;
    private final RocksStore store;

    /** The file's records and deletions are from {@code firstKey} to {@code lastKey}. */
    public record TableFile(Path path, Family family, int level, byte[] firstKey, byte[] lastKey) {
        public KeyRange getKeys() {
            return new KeyRange(firstKey, KeyRange.getSuccessor(lastKey));
        }

        /** RocksDB deletes no file of level 0 on request. */
        public boolean isRemovable() {
            return level > 0;
        }

        /** Reads the whole file. */
        public boolean isIntact() {
            try {
                TableFileChecks.verifyChecksums(path);
                return true;
            } catch (RocksDBException _) {
                return false;
            }
        }
    }

    /** @throws io.rangeview.storage.CorruptionException if the list of the files is damaged */
    public TableFiles(Path directory, RocksOptions.Role role) {
        RocksLibrary.load();
        pacer = new FlushPacer();
        try {
            RocksOptions options =
                    new RocksOptions(role, nativeObjects.register(new LRUCache(MEMORY_BYTES)), pacer, MEMORY_BYTES);
            options.enableSalvage();
            store = new RocksStore(directory, options);
        } catch (RuntimeException exception) {
            pacer.close();
            nativeObjects.close();
            throw exception;
        }
    }

    public StoreReader getReader() {
        return store;
    }

    /** If so, the files have descriptors instead of rows, and none may be removed. */
    public boolean hasTablets() {
        return store.hasTablets();
    }

    public List<TableFile> listFiles() {
        List<TableFile> files = new ArrayList<>();
        for (Family family : Family.values()) {
            for (LevelMetaData level : store.listLevels(family)) {
                for (SstFileMetaData file : level.files()) {
                    files.add(new TableFile(
                            TableFileChecks.getPath(store, file),
                            family,
                            level.level(),
                            file.smallestKey(),
                            file.largestKey()));
                }
            }
        }
        return files;
    }

    /**
     * Makes {@code writes} durable, and then removes {@code files}. Older versions of their records would reappear, so {@code writes} must
     * delete all their keys.
     */
    public void removeFiles(List<TableFile> files, WriteSet writes) {
        store.write(sink -> writes.copyTo(EnumSet.allOf(Family.class), sink));
        store.flush();
        files.forEach(file -> store.deleteTableFiles(file.family(), file.getKeys()));
    }

    @Override
    public void close() {
        store.close();
        pacer.close();
        nativeObjects.close();
    }
}
