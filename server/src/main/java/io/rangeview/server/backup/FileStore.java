package io.rangeview.server.backup;

import java.io.IOException;
import java.util.Map;

/** The blocking form of {@link io.rangeview.backup.format.BackupStorage}, for one kind of location. Thread-safe. */
public interface FileStore {
    /** @throws java.nio.file.NoSuchFileException if the file does not exist */
    byte[] readFile(String location, String name) throws IOException;

    void writeFile(String location, String name, byte[] content) throws IOException;

    Map<String, Long> listFiles(String location, String directory) throws IOException;

    Map<String, Long> findFile(String location, String directory, String prefix) throws IOException;

    void deleteFile(String location, String name) throws IOException;
}
