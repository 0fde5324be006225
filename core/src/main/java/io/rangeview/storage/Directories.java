package io.rangeview.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.LongConsumer;

/** Makes directory entries durable. Syncing a file does not sync its name. */
public final class Directories {
    public static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private static final long DELETION_STEP_BYTES = 4 << 20;
    private static final long DELETION_STEP_COST_BYTES = 256 << 10;

    private Directories() {}

    /**
     * Deletes a closed file in steps, because the log's sync waits while the disk discards the freed blocks. {@code pacer} gets
     * the cost of each step as a number of written bytes, and may block.
     */
    public static void deleteGradually(Path file, LongConsumer pacer) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            // Truncation would also destroy a copy of the directory that consists of hard links.
            boolean isOnlyLink = Files.getAttribute(file, "unix:nlink").equals(1);
            Files.delete(file);
            for (long size = channel.size() - DELETION_STEP_BYTES;
                    isOnlyLink && size > 0;
                    size -= DELETION_STEP_BYTES) {
                channel.truncate(size);
                pacer.accept(DELETION_STEP_COST_BYTES);
            }
        } catch (NoSuchFileException _) {
            // RocksDB deletes its trash files concurrently.
        } catch (IOException exception) {
            throw new StorageException("cannot delete " + file + ": " + exception, exception);
        }
    }

    public static void sync(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /**
     * As {@link #sync}, for a directory that a user has chosen. Returns false if it cannot be synced at all: it lacks read permission, or
     * its file system gives EINVAL or ENOTSUP, which Java reports only through the text of strerror. A sync that fails still throws.
     */
    public static boolean trySync(Path directory) throws IOException {
        try {
            sync(directory);
            return true;
        } catch (IOException failure) {
            if (failure instanceof AccessDeniedException
                    || String.valueOf(failure.getMessage()).matches(".*(Invalid argument|not supported).*")) {
                return false;
            }
            throw failure;
        }
    }

    /** As {@link #createDurably}. Only the owner can access {@code directory}; its ancestors get the default permissions. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        createDurably(directory.toAbsolutePath().resolveSibling(""));
        createDurably(directory, OWNER_ONLY);
    }

    /** Creates {@code directory} and its missing ancestors, and syncs the parent of each. */
    public static void createDurably(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDurably(parent, attributes);
            Files.createDirectories(directory, attributes);
            sync(parent);
        }
    }
}
