package io.rangeview.server.backup;

import io.rangeview.storage.Directories;
import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** Backups in a directory. Only the node's user can read the files, because they hold all data and password hashes. */
final class DirectoryStore implements FileStore {
    private static final String TEMPORARY_SUFFIX = ".tmp";

    @Override
    public byte[] readFile(String location, String name) throws IOException {
        Path path = resolveName(location, name);
        // A channel would keep a direct buffer of the file's size for each thread.
        byte[] content = new byte[Math.toIntExact(Files.size(path))];
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.readFully(content);
        }
        return content;
    }

    @Override
    public void writeFile(String location, String name, byte[] content) throws IOException {
        Path path = resolveName(location, name);
        Path directory = Objects.requireNonNull(path.getParent());
        Directories.createDurably(directory, Directories.OWNER_ONLY);
        // A task that its driver has given up may still write the same checkpoint as its successor.
        Path temporaryFile = directory.resolve(UUID.randomUUID() + TEMPORARY_SUFFIX);
        try {
            DurableFiles.writeFile(path, content, temporaryFile);
        } catch (IOException exception) {
            Files.deleteIfExists(temporaryFile);
            throw exception;
        }
    }

    @Override
    public Map<String, Long> listFiles(String location, String directory) throws IOException {
        return listFiles(location, directory, "", Integer.MAX_VALUE);
    }

    @Override
    public Map<String, Long> findFile(String location, String directory, String prefix) throws IOException {
        String name = directory + "/" + prefix;
        Path path = resolveName(location, name);
        return Files.isRegularFile(path) ? Map.of(name, getFileSize(path)) : listFiles(location, directory, prefix, 1);
    }

    private static Map<String, Long> listFiles(String location, String directory, String prefix, int maxFileCount)
            throws IOException {
        Map<String, Long> sizesByName = new HashMap<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(resolveName(location, directory))) {
            for (Path path : paths) {
                String name = String.valueOf(path.getFileName());
                if (name.startsWith(prefix) && !name.endsWith(TEMPORARY_SUFFIX)) {
                    sizesByName.put(directory + "/" + name, getFileSize(path));
                }
                if (sizesByName.size() == maxFileCount) {
                    break;
                }
            }
        } catch (NoSuchFileException _) {
            return Map.of();
        }
        return sizesByName;
    }

    /** Also deletes the directories within {@code location} that become empty. */
    @Override
    public void deleteFile(String location, String name) throws IOException {
        Path path = resolveName(location, name);
        Files.deleteIfExists(path);
        Path root = resolveName(location, "");
        do {
            path = Objects.requireNonNull(path.getParent());
        } while (!path.equals(root)
                && Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
                && path.toFile().delete());
    }

    /** Returns 0, which no backup file has, for a dangling link or a file that was deleted since it was listed. */
    private static long getFileSize(Path path) throws IOException {
        try {
            return Files.size(path);
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    /** Names come from manifests, which anybody who can write to the location may have made. */
    private static Path resolveName(String location, String name) throws IOException {
        Path root = Path.of(location).normalize();
        Path path = root.resolve(name).normalize();
        if (!path.startsWith(root)) {
            throw new IOException("the name is outside the location");
        }
        return path;
    }
}
