package io.rangeview.transport.transfer;

import io.rangeview.codec.ByteReader;

/** Consumes the chunks of one transfer, each once and in order. It gets no call after the transfer is closed. */
public interface ChunkSink {
    /**
     * Takes the next chunk, whose bytes are valid only during this call. The sink closes the transfer at the last one.
     *
     * @param acknowledgement to be run once the chunk is stored, which lets the source send another
     */
    void handleChunk(ByteReader content, Runnable acknowledgement);

    /** Reports that the transfer has been closed. With {@code isSourceBusy}, the only cause is the source's limit or speed. */
    void handleFailure(boolean isSourceBusy);
}
