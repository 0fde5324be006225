package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.query.api.CopyChunk;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.request.PartitionWrite;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's unfinished copies, one for each client, which together take at most the size of the largest write. A copy that is lost with
 * its node has had no effect, so it needs no storage. Thread-safe.
 */
public final class ChunkStaging {
    static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Bounds the number of copies. */
    private static final int MIN_RESERVED_BYTES = 1 << 20;

    private final Map<Long, StagedCopy> copiesByWriter = new HashMap<>();
    private final MemoryAccount memory;

    private static final class StagedCopy {
        final long attemptId;
        final byte[] bytes;
        int length;
        long lastChunkNanos;

        StagedCopy(CopyChunk firstChunk) {
            this.attemptId = firstChunk.attemptId();
            this.bytes = new byte[firstChunk.totalBytes()];
        }
    }

    public ChunkStaging(MemoryAccount memory) {
        this.memory = memory;
    }

    /**
     * Returns the whole copy after its last chunk, and otherwise null. The caller then passes it to {@link #releaseCopy}.
     *
     * @throws QueryException of kind {@code OVERLOADED} if the client must start again
     */
    synchronized byte @Nullable [] addChunk(long writerId, CopyChunk chunk, long nowNanos) {
        QueryLimits.checkLimit("the size of the write in bytes", chunk.totalBytes(), PartitionWrite.MAX_BYTES);
        if ((long) chunk.offset() + chunk.bytes().length > chunk.totalBytes()) {
            throw createInvalid("a chunk of " + chunk.bytes().length + " bytes at offset " + chunk.offset()
                    + " exceeds the total of " + chunk.totalBytes() + " bytes");
        }
        Map.copyOf(copiesByWriter).forEach((id, copy) -> {
            if (nowNanos - copy.lastChunkNanos > IDLE_TIMEOUT_NANOS || (id == writerId && chunk.offset() == 0)) {
                copiesByWriter.remove(id);
                releaseCopy(copy.bytes.length);
            }
        });
        if (chunk.offset() == 0) {
            reserveCopy(chunk.totalBytes());
            copiesByWriter.put(writerId, new StagedCopy(chunk));
        }
        StagedCopy copy = copiesByWriter.get(writerId);
        if (copy == null
                || copy.attemptId != chunk.attemptId()
                || copy.bytes.length != chunk.totalBytes()
                || copy.length != chunk.offset()) {
            throw new QueryException(
                    QueryException.Kind.OVERLOADED,
                    "this node lacks the chunks before offset " + chunk.offset()
                            + "; send the row again from offset 0");
        }
        System.arraycopy(chunk.bytes(), 0, copy.bytes, copy.length, chunk.bytes().length);
        copy.length += chunk.bytes().length;
        copy.lastChunkNanos = nowNanos;
        if (copy.length < copy.bytes.length) {
            return null;
        }
        copiesByWriter.remove(writerId);
        return copy.bytes;
    }

    /** Ends the reservation of a copy with {@code byteCount} bytes once its write has finished. */
    synchronized void releaseCopy(int byteCount) {
        memory.releaseBytes(computeReservedBytes(byteCount));
    }

    private void reserveCopy(int byteCount) {
        long reservedBytes = memory.getUsedBytes();
        if (reservedBytes + computeReservedBytes(byteCount) > PartitionWrite.MAX_BYTES) {
            throw new QueryException(
                    QueryException.Kind.OVERLOADED,
                    "the node holds " + reservedBytes + " bytes of other rows that arrive in chunks, and the limit is "
                            + PartitionWrite.MAX_BYTES);
        }
        memory.addBytes(computeReservedBytes(byteCount));
    }

    private static int computeReservedBytes(int byteCount) {
        return Math.max(byteCount, MIN_RESERVED_BYTES);
    }
}
