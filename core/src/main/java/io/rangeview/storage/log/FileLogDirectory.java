package io.rangeview.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rangeview.runtime.OperatingSystem;
import io.rangeview.storage.Directories;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.blob.NativeFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A log directory in the file system. Segments are written with direct I/O where that is supported, which saves a third of a sync's CPU time and
 * leaves the page cache to the stores. See journal/design/raft-log.md.
 */
final class FileLogDirectory implements LogDirectory {
    /** Bounds the direct buffer that the JDK allocates and caches per thread for a heap buffer's I/O. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    private final Path directory;
    private final BlockWriter blockWriter = new BlockWriter(MAX_TRANSFER_BYTES);

    FileLogDirectory(Path directory) throws IOException {
        this.directory = directory;
        Directories.createDurably(directory);
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public LogFile openFile(String name) throws IOException {
        Path path = directory.resolve(name);
        return openReader(path, FileChannel.open(path, CREATE, WRITE), null);
    }

    @Override
    public LogFile openSegment(String name) throws IOException {
        Path path = directory.resolve(name);
        FileChannel directChannel = tryOpenDirectly(path);
        return openReader(
                path, directChannel == null ? FileChannel.open(path, CREATE, READ, WRITE) : directChannel, blockWriter);
    }

    /** Returns null if the file system has no direct I/O, or needs larger blocks for it. The fallback reports any other failure. */
    private @Nullable FileChannel tryOpenDirectly(Path path) {
        try {
            return BlockWriter.BLOCK_BYTES % Files.getFileStore(directory).getBlockSize() == 0
                    ? FileChannel.open(path, CREATE, READ, WRITE, OperatingSystem.getDirectOption())
                    : null;
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
            return null;
        }
    }

    private static LogFile openReader(Path path, FileChannel channel, @Nullable BlockWriter writer) throws IOException {
        try {
            return new OpenFile(channel, new RandomAccessFile(path.toFile(), "r"), writer);
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    @Override
    public void prefetchExtents(String name, List<Extent> extents) {
        try (NativeFile file = new NativeFile(directory.resolve(name), new Semaphore(1))) {
            extents.forEach(extent -> file.prefetch(extent.offset(), extent.length()));
        } catch (StorageException _) {
            // The segment may have been trimmed, or may not have its name yet.
        }
    }

    @Override
    public void renameFile(String oldName, String newName) throws IOException {
        Files.move(directory.resolve(oldName), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.delete(directory.resolve(name));
    }

    @Override
    public void syncNames() throws IOException {
        Directories.sync(directory);
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    /** Reads have their own descriptor, because interrupting a thread that reads a channel closes the channel. */
    private record OpenFile(
            FileChannel channel,
            RandomAccessFile reader,
            @Nullable BlockWriter blockWriter) implements LogFile {
        @Override
        public long getSize() throws IOException {
            return reader.length();
        }

        @Override
        public synchronized void read(long offset, byte[] destination, int length) throws IOException {
            reader.seek(offset);
            for (int position = 0; position < length; ) {
                int readCount = reader.read(destination, position, Math.min(MAX_TRANSFER_BYTES, length - position));
                if (readCount < 0) {
                    throw new EOFException("the file ends before offset " + (offset + length));
                }
                position += readCount;
            }
        }

        @Override
        public void write(long offset, byte[] source, int length) throws IOException {
            if (blockWriter != null) {
                blockWriter.writeBytes(channel, offset, source, length);
                return;
            }
            for (int position = 0; position < length; ) {
                ByteBuffer buffer = ByteBuffer.wrap(source, position, Math.min(MAX_TRANSFER_BYTES, length - position));
                position += channel.write(buffer, offset + position);
            }
        }

        @Override
        public void flush() throws IOException {
            if (blockWriter != null) {
                blockWriter.flushBlocks();
            }
        }

        @Override
        public void sync() throws IOException {
            flush();
            channel.force(false);
        }

        @Override
        public synchronized void close() throws IOException {
            try (reader) {
                channel.close();
            }
        }
    }
}
