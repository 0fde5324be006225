package io.rangeview.storage.rocks;

import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.StorageException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code FORMAT} of a store, which is written once its RocksDB instance exists. With that file present, missing RocksDB
 * files are corruption and not an empty store.
 */
enum StoreFormat {
    /** Has large cells in RocksDB's own blob files. A {@code BlobStore} reads and migrates them. */
    VERSION_1(1),
    /** Has keys in the records of its blob files, which a {@code BlobStore} also reads. */
    VERSION_2(2),
    CURRENT(3),
    /** Has its rows in tablets, whose descriptors an earlier build would take for rows. */
    TABLETS(4);

    static final String FILE_NAME = "FORMAT";

    private final byte number;

    StoreFormat(int number) {
        this.number = (byte) number;
    }

    /** Returns null if no store was created in {@code directory}. */
    static @Nullable StoreFormat readFormat(Path directory) {
        byte[] content = new ChecksummedFile(directory.resolve(FILE_NAME)).read();
        if (content == null) {
            return null;
        }
        return Arrays.stream(values())
                .filter(format -> Arrays.equals(content, new byte[] {format.number}))
                .findFirst()
                .orElseThrow(() -> new StorageException("the store in " + directory + " has format version "
                        + Arrays.toString(content) + ", and this program reads up to [" + TABLETS.number + "]"));
    }

    void writeFormat(Path directory) {
        new ChecksummedFile(directory.resolve(FILE_NAME)).write(new byte[] {number});
    }
}
