package io.rangeview.storage.log;

import java.io.IOException;
import java.util.List;

/** The file operations that the log needs, so that the same log runs on a simulated disk. */
public interface LogDirectory {
    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Opens a file, and creates it if it does not exist. */
    LogFile openFile(String name) throws IOException;

    /** Renames a file atomically. It may be open. */
    void renameFile(String oldName, String newName) throws IOException;

    void deleteFile(String name) throws IOException;

    /** Makes earlier creations, renames and deletions durable. */
    void syncNames() throws IOException;
}
