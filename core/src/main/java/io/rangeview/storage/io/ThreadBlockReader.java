package io.rangeview.storage.io;

import io.rangeview.storage.StorageException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;

/** Runs each read as a blocking call on one of its threads. */
public final class ThreadBlockReader implements BlockReader {
    private final ExecutorService threads = ReadThreads.createExecutor("block-read-");

    @Override
    public void queueRead(DirectFile file, long offset, int length, BlockFile.ReadCallback callback) {
        try {
            threads.execute(() -> runRead(file, offset, length, callback));
        } catch (RejectedExecutionException exception) {
            callback.handleFailure(new StorageException("the reader of " + file + " is closed", exception));
        }
    }

    @Override
    public void close() {
        threads.close();
    }

    private static void runRead(DirectFile file, long offset, int length, BlockFile.ReadCallback callback) {
        byte[] bytes = new byte[length];
        try {
            file.readBytes(offset, bytes, length);
        } catch (StorageException failure) {
            callback.handleFailure(failure);
            return;
        }
        callback.handleBytes(bytes);
    }
}
