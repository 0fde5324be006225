package io.rangeview.storage.io;

import io.rangeview.storage.StorageException;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Runs the queued reads of all {@link DirectFile}s of a node. The callers limit the queue: each waits for its reads. Thread-safe. */
public sealed interface BlockReader extends AutoCloseable permits AioBlockReader, ThreadBlockReader {
    /** Returns an {@link AioBlockReader}, unless the system refuses that. */
    static BlockReader openReader() {
        try {
            return new AioBlockReader(AioContext::new);
        } catch (StorageException exception) {
            LoggerFactory.getLogger(BlockReader.class)
                    .warn("Each read from the disk takes a thread, and more CPU time: {}", exception.getMessage());
            return new ThreadBlockReader();
        }
    }

    /** See {@link BlockFile#queueRead}. */
    void queueRead(DirectFile file, long offset, int length, BlockFile.ReadCallback callback);

    /** See {@link BlockDirectory#readBlocks}. All files are {@link DirectFile}s. */
    default void readBlocks(List<BlockRead> reads) {
        ParallelReads.runReads(reads);
    }

    /** See {@link BlockDirectory#executeBeforeReads}. */
    default void executeBeforeReads(Runnable task) {
        task.run();
    }

    /** Waits for the queued reads. Later ones fail. */
    @Override
    void close();
}
