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

    /** Runs {@code reads} of this directory's files, in parallel if it can. */
    void readBlocks(List<BlockRead> reads);

    /** Runs {@code task}, which queues reads and does not block, on the thread that starts those, or on the caller's. Never blocks. */
    default void executeBeforeReads(Runnable task) {
        task.run();
    }

    /** Makes earlier creations durable. */
    void syncNames();
}
