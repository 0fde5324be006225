package io.rangeview.bench.history;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The completion times of recent writes. Each entry links to the previous entry of the same row. Entries older than
 * {@link #RETENTION} are discarded, so memory use depends on the write rate and not on the length of the run.
 *
 * <p>Thread-safe, provided that a position reaches its readers through a volatile write.
 */
public final class CompletionLog {
    public static final Duration RETENTION = Duration.ofSeconds(60);
    static final int POSITION_BITS = 36;
    static final long NO_POSITION = 0;

    private static final int CHUNK_BITS = 16;
    private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;

    /** {@code entries} holds pairs of completion time and previous position. */
    private record Chunk(long creationNanos, long[] entries) {}

    private final AtomicReferenceArray<Chunk> chunks = new AtomicReferenceArray<>(1 << (POSITION_BITS - CHUNK_BITS));
    private final AtomicLong lastPosition = new AtomicLong(NO_POSITION);
    private int firstRetainedChunk;
    private int chunkCount;

    /** Returns the position of the new entry. */
    long append(long completionNanos, long previousPosition) {
        long position = lastPosition.incrementAndGet();
        int chunkIndex = (int) (position >>> CHUNK_BITS);
        Chunk chunk = chunks.get(chunkIndex);
        if (chunk == null) {
            chunk = createChunksThrough(chunkIndex, completionNanos);
        }
        if (chunk != null) {
            int offset = getOffset(position);
            chunk.entries()[offset] = completionNanos;
            chunk.entries()[offset + 1] = previousPosition;
        }
        return position;
    }

    /** Counts the linked entries, from {@code lastPosition} backwards, that completed after {@code cutoffNanos}. */
    int countEntriesAfter(long lastPosition, long cutoffNanos) {
        int entryCount = 0;
        long position = lastPosition;
        while (position != NO_POSITION) {
            Chunk chunk = chunks.get((int) (position >>> CHUNK_BITS));
            int offset = getOffset(position);
            if (chunk == null || chunk.entries()[offset] - cutoffNanos <= 0) {
                break;
            }
            entryCount++;
            position = chunk.entries()[offset + 1];
        }
        return entryCount;
    }

    private synchronized @Nullable Chunk createChunksThrough(int chunkIndex, long nowNanos) {
        while (chunkCount <= chunkIndex) {
            chunks.set(chunkCount++, new Chunk(nowNanos, new long[2 << CHUNK_BITS]));
        }
        // A chunk's entries precede the creation of its successor.
        while (firstRetainedChunk + 1 < chunkCount
                && nowNanos - chunks.get(firstRetainedChunk + 1).creationNanos() > RETENTION.toNanos()) {
            chunks.set(firstRetainedChunk++, null);
        }
        return chunks.get(chunkIndex);
    }

    private static int getOffset(long position) {
        return 2 * (int) (position & CHUNK_MASK);
    }
}
