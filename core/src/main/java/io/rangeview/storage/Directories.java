package io.rangeview.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/** Makes directory entries durable. Syncing a file does not sync its name. */
public final class Directories {
    public static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private Directories() {}

    public static void sync(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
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
