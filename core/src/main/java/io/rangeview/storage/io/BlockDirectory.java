package io.rangeview.storage.io;

import io.rangeview.storage.StorageException;
import java.nio.file.Path;
import java.util.List;

/** The file operations of a store's tablets, so that they also run on a simulated disk. They block, and throw a {@link StorageException}. */
public interface BlockDirectory {
    /** Names the store in errors. */
    Path getPath();

    List<String> listFiles();

    /** Opens a file, and creates it if it does not exist. */
    BlockFile openFile(String name);

    /** Makes earlier creations durable. */
    void syncNames();
}
