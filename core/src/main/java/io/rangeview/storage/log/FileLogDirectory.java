package io.rangeview.storage.log;

import io.rangeview.storage.Directories;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** A log directory in the file system. */
final class FileLogDirectory implements LogDirectory {
    /** Bounds the direct buffer that the JDK allocates and caches per thread for a heap buffer's I/O. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    private final Path directory;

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
        FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            return new OpenFile(channel, new RandomAccessFile(path.toFile(), "r"));
        } catch (IOException exception) {
            channel.close();
            throw exception;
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
    private record OpenFile(FileChannel channel, RandomAccessFile reader) implements LogFile {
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
            for (int position = 0; position < length; ) {
                ByteBuffer buffer = ByteBuffer.wrap(source, position, Math.min(MAX_TRANSFER_BYTES, length - position));
                position += channel.write(buffer, offset + position);
            }
        }

        @Override
        public void sync() throws IOException {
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
