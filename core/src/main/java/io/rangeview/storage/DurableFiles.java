package io.rangeview.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** File operations that survive a power loss. What they create is accessible to its owner only. */
public final class DurableFiles {
    /** The JDK copies each write into a direct buffer, which the thread then keeps. */
    private static final int MAX_WRITE_BYTES = 256 << 10;

    private DurableFiles() {}

    /** Replaces {@code file} atomically. */
    public static void writeFile(Path file, byte[] content) throws IOException {
        writeFile(file, content, getTemporaryFile(file));
    }

    /** Replaces {@code file} atomically. Concurrent writers must each have their own {@code temporaryFile}. */
    public static void writeFile(Path file, byte[] content, Path temporaryFile) throws IOException {
        replaceFile(file, content, temporaryFile);
        Directories.sync(getParent(file));
    }

    /** As {@link #writeFile}, but a power loss may restore the old content if the directory {@linkplain Directories#trySync has no sync}. */
    public static void writeUserFile(Path file, byte[] content) throws IOException {
        replaceFile(file, content, getTemporaryFile(file));
        Directories.trySync(getParent(file));
    }

    private static Path getTemporaryFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".tmp");
    }

    private static void replaceFile(Path file, byte[] content, Path temporaryFile) throws IOException {
        Files.deleteIfExists(temporaryFile);
        try (FileChannel channel = FileChannel.open(
                temporaryFile,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            writeFully(channel, content);
            channel.force(true);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void writeFully(FileChannel channel, byte[] content) throws IOException {
        for (int offset = 0; offset < content.length; ) {
            offset +=
                    channel.write(ByteBuffer.wrap(content, offset, Math.min(MAX_WRITE_BYTES, content.length - offset)));
        }
    }

    private static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
