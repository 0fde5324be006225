package io.rangeview.storage.rocks;

import io.rangeview.storage.Family;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;

/** Reads table files by their names, and so past the block cache and the open descriptors of their store. */
public final class TableFileChecks {
    private TableFileChecks() {}

    /** See {@link io.rangeview.storage.DiskTier#listFileChecks}. */
    public static List<LongSupplier> listChecks(RocksStore store) {
        return listFiles(store)
                .<LongSupplier>map(file -> () -> checkFile(store, file))
                .toList();
    }

    static Path getPath(RocksStore store, SstFileMetaData file) {
        return store.getDirectory().resolve(Path.of(file.fileName()).getFileName());
    }

    static void verifyChecksums(Path file) throws RocksDBException {
        try (Options options = new Options();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        }
    }

    private static Stream<SstFileMetaData> listFiles(RocksStore store) {
        return Stream.of(Family.values())
                .flatMap(family -> store.listLevels(family).stream())
                .flatMap(level -> level.files().stream());
    }

    private static long checkFile(RocksStore store, SstFileMetaData file) {
        try {
            verifyChecksums(getPath(store, file));
            return file.size();
        } catch (RocksDBException exception) {
            // A compaction may have replaced it since it was listed.
            if (listFiles(store).anyMatch(current -> current.fileName().equals(file.fileName()))) {
                throw RocksErrors.translate(store.getDirectory(), exception);
            }
            return 0;
        }
    }
}
