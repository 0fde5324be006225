package io.rangeview.server.directory;

import io.rangeview.storage.DurableFiles;
import io.rangeview.storage.space.VolumeSpace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Files that hold the space and the inodes for opening the stores, each of which writes a manifest and its options, once the volume is full. */
public record StartReserve(Path dataDirectory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartReserve.class);
    private static final int FILE_BYTES = 8 << 20;
    private static final int INODE_COUNT = 128;

    /** A failure is only logged. */
    public void createFileIfAbsent() {
        if (Files.exists(getPath()) && Files.exists(getInodePath(INODE_COUNT - 1))) {
            return;
        }
        // A file system could compress zeros.
        byte[] content = new byte[FILE_BYTES];
        new SplittableRandom().nextBytes(content);
        try {
            Files.createDirectories(getInodePath(0).getParent());
            for (int index = 0; index < INODE_COUNT; index++) {
                Files.write(getInodePath(index), new byte[0]);
            }
            DurableFiles.writeFile(getPath(), content);
        } catch (IOException exception) {
            LOGGER.debug("Cannot create {}", getPath(), exception);
        }
    }

    /** Deletes the files if the volume has less usable space than they hold. */
    public void releaseFileIfNeeded() {
        try {
            if (VolumeSpace.readUsableBytes(dataDirectory) < FILE_BYTES) {
                Files.deleteIfExists(getPath());
                for (int index = 0; index < INODE_COUNT; index++) {
                    Files.deleteIfExists(getInodePath(index));
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete " + getPath() + ": " + exception, exception);
        }
    }

    private Path getInodePath(int index) {
        return dataDirectory.resolve("start-reserve-inodes").resolve(Integer.toString(index));
    }

    private Path getPath() {
        return dataDirectory.resolve("start-reserve");
    }
}
