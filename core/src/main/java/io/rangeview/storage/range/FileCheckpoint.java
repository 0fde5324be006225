package io.rangeview.storage.range;

import static java.util.Objects.requireNonNull;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.FileList;
import io.rangeview.storage.RangeCheckpoint;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.blob.BlobStore;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Links to the table files of a dedicated store, and a snapshot that keeps its blob files. */
final class FileCheckpoint implements RangeCheckpoint {
    private final RangeDirectories directories;
    private final Path storeDirectory;
    private final Path directory;
    private final StoreSnapshot snapshot;
    private final Map<String, Path> pathsByName = new HashMap<>();
    private final FileList files;
    private @Nullable Path openPath;
    private @Nullable FileChannel openFile;

    /** No flush may be running. */
    FileCheckpoint(DedicatedStore store, RangeDirectories directories) {
        this.directories = directories;
        this.storeDirectory = store.files().getDirectory();
        this.directory = directories.createCheckpointPath();
        BlobStore.Checkpoint checkpoint;
        try {
            checkpoint = store.files().createCheckpoint(directory);
        } catch (RuntimeException exception) {
            directories.markObsolete(directory);
            throw exception;
        }
        snapshot = checkpoint.snapshot();
        Map<Path, Long> sizesByPath = new HashMap<>(checkpoint.blobFileSizes());
        RangeDirectories.listEntries(directory)
                .forEach(file -> sizesByPath.put(file, file.toFile().length()));
        SortedMap<String, Long> sizesByName = new TreeMap<>();
        sizesByPath.forEach((file, byteCount) -> {
            // RocksDB adds an empty write-ahead log.
            if (byteCount > 0) {
                pathsByName.put(file.getFileName().toString(), file);
                sizesByName.put(file.getFileName().toString(), byteCount);
            }
        });
        files = new FileList(store.name().id(), sizesByName);
    }

    @Override
    public FileList listFiles() {
        return files;
    }

    @Override
    public StoreSnapshot getSnapshot() {
        return snapshot;
    }

    @Override
    public void readFile(String name, long offset, ByteBuffer output) {
        int length = output.remaining();
        Path path = requireNonNull(pathsByName.get(name), name);
        try {
            if (openFile == null || !path.equals(openPath)) {
                CloseHelper.quietClose(openFile);
                openFile = FileChannel.open(path);
                openPath = path;
            }
            while (output.hasRemaining()) {
                long position = offset + length - output.remaining();
                if (openFile.read(output, position) < 0) {
                    throw new EOFException("the file ends at offset " + position);
                }
            }
        } catch (IOException exception) {
            String message = "cannot read " + length + " bytes at offset " + offset + " of " + path + ": " + exception;
            throw Files.notExists(path)
                    ? new CorruptionException(message, exception).confineToStore(storeDirectory)
                    : FileErrors.translateReadFailure(
                            message, exception, storeDirectory.resolve(path.getFileName()), storeDirectory);
        }
    }

    @Override
    public void close() {
        CloseHelper.quietClose(openFile);
        snapshot.close();
        directories.markObsolete(directory);
    }
}
