package io.rangeview.view.source;

import io.rangeview.view.source.OversizedChunkPermits.Permit;
import org.jspecify.annotations.Nullable;

/** One read's use of the {@link OversizedChunkPermits}. The size of its rows is unknown until its worker loads them. */
final class ChunkReservation {
    /** Only a row of several MiB makes a chunk this large. */
    static final long OVERSIZED_CHUNK_BYTES = 6 << 20;

    private final OversizedChunkPermits permits;
    private @Nullable Permit permit;
    private long loadedBytes;

    /** Ends a read whose chunk has become oversized while no permit is free. */
    static final class NoPermitException extends RuntimeException {
        private static final long serialVersionUID = 1;

        NoPermitException(long byteCount) {
            super("no permit is free for a chunk of " + byteCount + " bytes", null, false, false);
        }
    }

    /** Takes over {@code permit}, if any. */
    ChunkReservation(OversizedChunkPermits permits, @Nullable Permit permit) {
        this.permits = permits;
        this.permit = permit;
    }

    /** Counts a large value, and calls {@link #reserveBytes} with the sum. */
    void addLoadedBytes(long byteCount) {
        loadedBytes += byteCount;
        reserveBytes(loadedBytes);
    }

    /** @throws NoPermitException if a chunk of {@code chunkBytes} needs a permit and none is free */
    void reserveBytes(long chunkBytes) {
        if (chunkBytes > OVERSIZED_CHUNK_BYTES && permit == null) {
            permit = permits.tryAcquirePermit();
            if (permit == null) {
                throw new NoPermitException(chunkBytes);
            }
        }
    }

    void releasePermit() {
        if (permit != null) {
            permit.releasePermit();
        }
    }
}
