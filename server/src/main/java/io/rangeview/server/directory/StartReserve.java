package io.rangeview.server.directory;

import io.rangeview.storage.DurableFiles;
import io.rangeview.storage.range.RangeDirectories;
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

    /** Both sizes are added once more for this many range stores. */
    private static final int RANGE_STORES_PER_UNIT = 24;

    /** Also replaces a file that has become too small. A failure is only logged. */
    public void createFileIfAbsent() {
        int unitCount = countUnits();
        if (getPath().toFile().length() >= (long) unitCount * FILE_BYTES
                && Files.exists(getInodePath(unitCount * INODE_COUNT - 1))) {
            return;
        }
        // A file system could compress zeros.
        byte[] content = new byte[unitCount * FILE_BYTES];
        new SplittableRandom().nextBytes(content);
        try {
            Files.createDirectories(getInodeDirectory());
            for (int index = 0; index < unitCount * INODE_COUNT; index++) {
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
            if (VolumeSpace.readUsableBytes(dataDirectory) < (long) countUnits() * FILE_BYTES) {
                Files.deleteIfExists(getPath());
                for (Path file : RangeDirectories.listEntries(getInodeDirectory())) {
                    Files.deleteIfExists(file);
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete " + getPath() + ": " + exception, exception);
        }
    }

    private int countUnits() {
        String[] storeNames = dataDirectory
                .resolve("base")
                .resolve(RangeDirectories.DIRECTORY)
                .toFile()
                .list();
        return 1 + (storeNames == null ? 0 : storeNames.length / RANGE_STORES_PER_UNIT);
    }

    private Path getInodePath(int index) {
        return getInodeDirectory().resolve(Integer.toString(index));
    }

    private Path getInodeDirectory() {
        return dataDirectory.resolve("start-reserve-inodes");
    }

    private Path getPath() {
        return dataDirectory.resolve("start-reserve");
    }
}
