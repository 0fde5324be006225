package io.rangeview.storage.rocks;

import io.rangeview.storage.StorageException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native library, from {@code java.library.path} if it is there. Otherwise it unpacks a copy and unlinks
 * it right after loading, because RocksJava's own copy outlives a process that is killed.
 */
public final class RocksLibrary {
    private RocksLibrary() {}

    public static synchronized void load() {
        if (RocksDB.rocksdbVersion() != null) {
            return;
        }
        String fileName = Environment.getJniLibraryFileName("rocksdb");
        boolean isOnLibraryPath = Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getProperty("java.library.path", ""))
                .anyMatch(directory -> Files.isRegularFile(Path.of(directory, fileName)));
        if (isOnLibraryPath) {
            RocksDB.loadLibrary();
            return;
        }
        try {
            loadTemporaryCopy(fileName);
        } catch (IOException exception) {
            throw new StorageException("cannot unpack " + fileName + ": " + exception, exception);
        }
    }

    private static void loadTemporaryCopy(String fileName) throws IOException {
        Path directory = Files.createTempDirectory("rangeview-rocksdb");
        // RocksDB.loadLibrary(paths) looks for this name, which differs from the name in the jar.
        Path copy = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
        try (InputStream library = RocksDB.class.getResourceAsStream("/" + fileName)) {
            if (library == null) {
                throw new StorageException("rocksdbjni has no native library " + fileName + " for this platform");
            }
            Files.copy(library, copy);
            RocksDB.loadLibrary(List.of(directory.toString()));
        } finally {
            Files.deleteIfExists(copy);
            Files.delete(directory);
        }
    }
}
