package io.rangeview.storage.io;

import io.rangeview.storage.Directories;
import io.rangeview.storage.FileErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** An existing directory of {@link DirectFile}s. */
public final class DirectDirectory implements BlockDirectory {
    private final Path directory;
    private final BlockReader reader;
    private final FileCalls calls;
    private final TransferBuffers buffers = new TransferBuffers();

    /** The caller closes {@code reader}. */
    public DirectDirectory(Path directory, BlockReader reader) {
        this(directory, reader, new FileCalls());
    }

    DirectDirectory(Path directory, BlockReader reader, FileCalls calls) {
        this.directory = directory;
        this.reader = reader;
        this.calls = calls;
    }

    @Override
    public Path getPath() {
        return directory;
    }

    @Override
    public List<String> listFiles() {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).toList();
        } catch (IOException failure) {
            throw FileErrors.translateReadFailure(
                    "cannot list " + directory + ": " + failure, failure, null, directory);
        }
    }

    @Override
    public BlockFile openFile(String name) {
        Path path = directory.resolve(name);
        try {
            if (Files.notExists(path)) {
                Files.createFile(path);
            }
        } catch (IOException failure) {
            throw FileErrors.translateWriteFailure("cannot create " + path + ": " + failure, failure, directory);
        }
        return new DirectFile(path, reader, calls, buffers);
    }

    @Override
    public void readBlocks(List<BlockRead> reads) {
        if (reads.size() == 1 && reads.getFirst().outputOffset() == 0) {
            BlockRead read = reads.getFirst();
            read.file().readBytes(read.offset(), read.output(), read.length());
        } else {
            reader.readBlocks(reads);
        }
    }

    @Override
    public void executeBeforeReads(Runnable task) {
        reader.executeBeforeReads(task);
    }

    @Override
    public void syncNames() {
        try {
            Directories.sync(directory);
        } catch (IOException failure) {
            throw FileErrors.translateWriteFailure("cannot sync " + directory + ": " + failure, failure, directory);
        }
    }
}
