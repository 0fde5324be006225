package io.rangeview.transport.transfer;

import io.rangeview.codec.Encodable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Produces the chunks of one transfer. Only the shard's event loop calls it, and never while a read is outstanding. */
public interface ChunkSource {
    /** The size at which a source ends a chunk. It fits the processor's cache, and holds up an event loop only briefly. */
    int CHUNK_BYTES = 256 << 10;

    /**
     * One chunk. It is kept until the receiver has stored it, and encoded again if it is lost.
     *
     * @param byteCount about the encoded size of {@code content}
     * @param release is run once, when {@code content} will not be encoded again
     */
    record Chunk(Encodable content, long byteCount, boolean isLast, Runnable release) {
        public Chunk(Encodable content, long byteCount, boolean isLast) {
            this(content, byteCount, isLast, () -> {});
        }
    }

    /** Passes the next chunk to {@code callback} on the loop, or null if the transfer cannot go on. */
    void readChunk(Consumer<@Nullable Chunk> callback);

    /** Releases what the reads have opened. Called once, unless no chunk was ever read. */
    void close();
}
