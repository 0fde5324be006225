package io.rangeview.storage.io;

import io.rangeview.storage.StorageException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Queues several reads together, so that their thread waits for the disk once. */
final class ParallelReads {
    /** Counts the queueing thread too. */
    private final AtomicInteger remainingCount = new AtomicInteger(1);

    private final CompletableFuture<Boolean> end = new CompletableFuture<>();
    private volatile @Nullable StorageException failure;

    private ParallelReads() {}

    /** Returns or throws only after all reads have ended, because the caller may reuse their arrays. */
    static void runReads(List<BlockRead> reads) {
        var batch = new ParallelReads();
        for (BlockRead read : reads) {
            // The steps of a longer read would follow each other.
            for (int position = 0; position < read.length(); position += AioBlockReader.SLOT_BYTES) {
                batch.queuePart(read, position, Math.min(AioBlockReader.SLOT_BYTES, read.length() - position));
            }
        }
        batch.endPart();
        batch.end.join();
        StorageException lastFailure = batch.failure;
        if (lastFailure != null) {
            throw lastFailure;
        }
    }

    private void queuePart(BlockRead read, int position, int length) {
        remainingCount.incrementAndGet();
        read.file().queueRead(read.offset() + position, length, new BlockFile.ReadCallback() {
            @Override
            public void handleBytes(byte[] bytes) {
                System.arraycopy(bytes, 0, read.output(), read.outputOffset() + position, length);
                endPart();
            }

            @Override
            public void handleFailure(StorageException readFailure) {
                failure = readFailure;
                endPart();
            }
        });
    }

    private void endPart() {
        if (remainingCount.decrementAndGet() == 0) {
            end.complete(true);
        }
    }
}
