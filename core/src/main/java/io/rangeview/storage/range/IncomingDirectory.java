package io.rangeview.storage.range;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Directories;
import io.rangeview.storage.DurableFile;
import io.rangeview.storage.Family;
import io.rangeview.storage.FileList;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.blob.NativeFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.EnumSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** Receives the files of a range in its final directory. A file gets its name once it is synced, so each named file is whole. */
final class IncomingDirectory implements IncomingFiles {
    private static final String PARTIAL_FILE = "partial";

    /** The kernel may write all dirty pages at once, and the log's sync would wait for them. */
    private static final int WRITEBACK_BYTES = 4 << 20;

    private final StoreRouter router;
    private final StoreName name;
    private final Path directory;
    private final DurableFile sourceFile;
    private final Consumer<DedicatedStore> installer;
    private FileList missingFiles = FileList.EMPTY;
    private @Nullable PartialFile partialFile;
    private @Nullable DedicatedStore store;
    private boolean isClosed;

    private record PartialFile(FileChannel channel, NativeFile writeback) {
        void close() {
            CloseHelper.quietClose(channel);
            writeback.close();
        }
    }

    IncomingDirectory(StoreRouter router, StoreName name, Consumer<DedicatedStore> installer) {
        this.router = router;
        this.name = name;
        this.directory = router.getDirectories().getPath(name);
        this.sourceFile = new ChecksummedFile(directory.resolve(RangeDirectories.SOURCE_FILE));
        this.installer = installer;
    }

    @Override
    public FileList listFiles() {
        byte[] sourceId;
        try {
            sourceId = sourceFile.read();
        } catch (CorruptionException _) {
            return FileList.EMPTY;
        }
        SortedMap<String, Long> sizesByName = new TreeMap<>();
        for (Path file : RangeDirectories.listEntries(directory)) {
            // The other files are small, and can change without a change of their size.
            String fileName = file.getFileName().toString();
            if (fileName.endsWith(".sst") || fileName.endsWith(".blob")) {
                sizesByName.put(fileName, file.toFile().length());
            }
        }
        return sourceId == null ? FileList.EMPTY : new FileList(new ByteReader(sourceId).readLong(), sizesByName);
    }

    @Override
    public FileList startCopy(FileList files) {
        missingFiles = files.subtractFiles(listFiles());
        try {
            Directories.createDurably(directory);
            for (Path file : RangeDirectories.listEntries(directory)) {
                String fileName = file.getFileName().toString();
                boolean isHeld = files.sizesByName().containsKey(fileName)
                        && !missingFiles.sizesByName().containsKey(fileName);
                if (!isHeld && !fileName.equals(RangeDirectories.SOURCE_FILE)) {
                    Files.delete(file);
                }
            }
            Directories.sync(directory);
        } catch (IOException exception) {
            throw createFailure(exception);
        }
        sourceFile.write(new ByteWriter().writeLong(files.storeId()).toByteArray());
        return missingFiles;
    }

    @Override
    public void appendToFile(String fileName, ByteBuffer bytes) {
        int byteCount = bytes.remaining();
        long fileBytes = requireNonNull(missingFiles.sizesByName().get(fileName), fileName);
        Path partialPath = directory.resolve(PARTIAL_FILE);
        try {
            if (partialFile == null) {
                partialFile = new PartialFile(
                        FileChannel.open(partialPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                        new NativeFile(partialPath, new Semaphore(1)));
            }
            FileChannel channel = partialFile.channel();
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
            long endOffset = channel.position();
            if (endOffset >= fileBytes) {
                channel.force(false);
                partialFile.close();
                partialFile = null;
                Files.move(partialPath, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
            } else if (endOffset % WRITEBACK_BYTES < byteCount) {
                partialFile.writeback().startWriteback(endOffset);
            }
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    @Override
    public StoreSnapshot openStore() {
        try {
            Directories.sync(directory);
        } catch (IOException exception) {
            throw createFailure(exception);
        }
        store = router.openStore(name);
        store.files().getDatabase().verifyChecksums();
        return store.files().openResolvedSnapshot();
    }

    @Override
    public void writeRecords(WriteSet writes) {
        // No memory layer sorts these, and each change log record that is out of order rewrites a whole pack.
        writes.sortPuts();
        EnumSet<Family> largeCells = EnumSet.of(Family.LARGE_CELLS);
        requireNonNull(store)
                .files()
                .writeDurably(
                        sink -> writes.copyTo(largeCells, sink),
                        sink -> writes.copyTo(EnumSet.complementOf(largeCells), sink),
                        () -> {});
    }

    @Override
    public void installStore() {
        installer.accept(requireNonNull(store));
        IoUtil.delete(directory.resolve(RangeDirectories.SOURCE_FILE).toFile(), true);
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        if (partialFile != null) {
            partialFile.close();
        }
        if (store == null || router.closeUnfinishedStore(store)) {
            router.getDirectories().releaseCopy(name);
        }
    }

    private StorageException createFailure(IOException exception) {
        return new StorageException("cannot write the files in " + directory + ": " + exception, exception);
    }
}
