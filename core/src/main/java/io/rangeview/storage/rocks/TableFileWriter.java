package io.rangeview.storage.rocks;

import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes ascending rows to table files, {@code incoming-ID} in a store's directory, for {@link RocksStore#ingestRows}. One thread uses it at a time. */
public final class TableFileWriter implements AutoCloseable {
    private static final String FILE_PREFIX = "incoming-";

    private final Path directory;
    private final RocksOptions options;
    private final BlockSizer blockSizer;
    private final List<Path> paths = new ArrayList<>();
    private @Nullable SstFileWriter writer;
    private int sizedKeyBytes;

    /** Takes over {@code options}. */
    TableFileWriter(Path directory, RocksOptions options, BlockSizer blockSizer) {
        this.directory = directory;
        this.options = options;
        this.blockSizer = blockSizer;
    }

    /** Deletes the files that a crash has left. */
    static void deleteUnfinishedFiles(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, FILE_PREFIX + "*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    public void addRow(byte[] key, byte[] record) {
        if (blockSizer.addKey(key.length) && blockSizer.computeKeyBytes() > sizedKeyBytes) {
            syncFile();
        }
        try {
            if (writer == null) {
                sizedKeyBytes = blockSizer.computeKeyBytes();
                writer = options.createRowFileWriter(sizedKeyBytes);
                paths.add(directory.resolve(FILE_PREFIX + UUID.randomUUID()));
                writer.open(paths.getLast().toString());
            }
            writer.put(key, record);
        } catch (RocksDBException exception) {
            throw createFailure(exception);
        }
    }

    /** Ends the current file durably. */
    public void syncFile() {
        try (SstFileWriter finishedWriter = writer) {
            writer = null;
            if (finishedWriter != null) {
                finishedWriter.finish();
            }
        } catch (RocksDBException exception) {
            throw createFailure(exception);
        }
    }

    /** Deletes the files unless they are ingested. */
    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
        options.close();
        paths.forEach(path -> IoUtil.delete(path.toFile(), true));
    }

    List<String> listFiles() {
        return paths.stream().map(Path::toString).toList();
    }

    private StorageException createFailure(RocksDBException exception) {
        return new StorageException(
                "cannot write a table file in " + directory + ": " + exception.getMessage(), exception);
    }
}
