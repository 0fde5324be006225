package io.rangeview.cli.chaos;

import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** A tmpfs that temporarily holds a node's data directory, so that it can be filled without affecting anything else. */
final class SmallDisk {
    private static final long SPARE_BYTES = 512L << 20;
    private static final int FILL_BLOCK_BYTES = 1 << 16;

    private final Path dataDirectory;
    private final Path copyDirectory;
    private boolean isMounted;

    SmallDisk(LocalNode node) {
        dataDirectory = node.getDataDirectory();
        copyDirectory = node.directory().resolve("data-copy");
    }

    /** Moves the stopped node's data to a new tmpfs. Throws, and leaves the data in place, if mounting is refused. */
    synchronized void mountDisk() throws IOException, InterruptedException {
        long usedBytes;
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            usedBytes = files.mapToLong(file -> file.toFile().length()).sum();
        }
        Files.move(dataDirectory, copyDirectory);
        Files.createDirectory(dataDirectory);
        try {
            String size = "size=" + (3 * usedBytes + SPARE_BYTES);
            SystemCommands.runCommand("mount", "-t", "tmpfs", "-o", size, "tmpfs", dataDirectory);
        } catch (IOException failure) {
            Files.move(copyDirectory, dataDirectory, StandardCopyOption.REPLACE_EXISTING);
            throw failure;
        }
        isMounted = true;
        DataFiles.copyContent(copyDirectory, dataDirectory);
        Directories.deleteRecursively(copyDirectory);
    }

    synchronized boolean isMounted() {
        return isMounted;
    }

    /** Takes all the free space. */
    synchronized void fillDisk() throws IOException {
        if (!isMounted) {
            throw new IllegalStateException(dataDirectory + " is not a tmpfs");
        }
        byte[] block = new byte[FILL_BLOCK_BYTES];
        try (OutputStream output =
                Files.newOutputStream(getFillerFile(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            while (true) {
                output.write(block);
            }
        } catch (IOException failure) {
            if (!String.valueOf(failure.getMessage()).contains("No space left on device")) {
                throw failure;
            }
        }
    }

    void freeSpace() throws IOException {
        Files.deleteIfExists(getFillerFile());
    }

    /** Moves the stopped node's data back, if the tmpfs is mounted. */
    synchronized void unmountDisk() throws IOException, InterruptedException {
        if (isMounted) {
            freeSpace();
            Directories.deleteRecursively(copyDirectory);
            DataFiles.copyContent(dataDirectory, copyDirectory);
            SystemCommands.runCommand("umount", dataDirectory);
            isMounted = false;
            Files.move(copyDirectory, dataDirectory, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private Path getFillerFile() {
        return dataDirectory.resolve("filler");
    }
}
