package io.rangeview.transport.transfer;

import io.rangeview.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of one transfer. {@link TransferEndpoint} describes the protocol.
 *
 * <p>Invariant: {@code window} holds the chunks from {@code firstSequence} on, and {@code nextSequence} is among them or
 * just after the last.
 */
final class OutgoingTransfer {
    private static final int LOCAL_WINDOW_CHUNKS = 16;

    /** Sustains 200 MB/s while a chunk takes {@link #LOCAL_CHUNK_NANOS} to be sent, stored and acknowledged. */
    private static final long LOCAL_WINDOW_BYTES = 2 << 20;

    private static final long LOCAL_CHUNK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** All transfers of an endpoint together get at most this many further windows for their distances. */
    private static final double MAX_EXTRA_WINDOW_COUNT = 4;

    private final PeerLink receiver;
    private final long id;
    private final long sessionId;
    private final IntSupplier transferCount;
    private final MemoryAccount memory;
    private final List<ChunkSource.Chunk> window = new ArrayList<>();

    /** Null once it is closed, after its last chunk at the latest. */
    private @Nullable ChunkSource source;

    private long windowBytes;
    private int firstSequence;
    private int nextSequence;
    private boolean isReading;
    private boolean isAwaitingTransport;
    private boolean isClosed;

    OutgoingTransfer(
            PeerLink receiver,
            long id,
            long sessionId,
            ChunkSource source,
            IntSupplier transferCount,
            MemoryAccount memory) {
        this.memory = memory;
        this.transferCount = transferCount;
        this.receiver = receiver;
        this.id = id;
        this.sessionId = sessionId;
        this.source = source;
    }

    boolean hasOpenSource() {
        return source != null;
    }

    boolean isClosed() {
        return isClosed;
    }

    void handleTick() {
        if (receiver.hasTimedOut()) {
            close();
        }
    }

    void handleRequest(TransferMessage.Request request) {
        receiver.recordMessage();
        switch (request) {
            case TransferMessage.Open _ -> sendProgress();
            case TransferMessage.Acknowledgement(long _, int storedChunkCount) -> releaseChunks(storedChunkCount);
            case TransferMessage.Poll(long _, int storedChunkCount) -> {
                releaseChunks(storedChunkCount);
                sendProgress();
            }
            case TransferMessage.Resend(long _, int sequence) ->
                nextSequence = Math.clamp(sequence, firstSequence, nextSequence);
            case TransferMessage.Close _ -> close();
        }
        continueTransfer();
    }

    private void releaseChunks(int storedChunkCount) {
        while (firstSequence < storedChunkCount && !window.isEmpty()) {
            ChunkSource.Chunk chunk = window.removeFirst();
            addWindowBytes(-chunk.byteCount());
            chunk.release().run();
            firstSequence++;
        }
        nextSequence = Math.max(nextSequence, firstSequence);
    }

    private void addWindowBytes(long byteCount) {
        windowBytes += byteCount;
        memory.addBytes(byteCount);
    }

    private void sendProgress() {
        receiver.sendBulkMessage(new TransferMessage.Progress(id, sessionId, nextSequence));
    }

    private void continueTransfer() {
        if (!isAwaitingTransport && hasUnsentChunk()) {
            isAwaitingTransport = true;
            receiver.runWhenBulkWritable(this::sendChunk);
        }
        double windowFactor = 1
                + Math.min(
                        (double) receiver.getDistanceNanos() / LOCAL_CHUNK_NANOS,
                        MAX_EXTRA_WINDOW_COUNT / transferCount.getAsInt());
        if (source != null
                && !isReading
                && window.size() < windowFactor * LOCAL_WINDOW_CHUNKS
                && windowBytes < (long) (windowFactor * LOCAL_WINDOW_BYTES)
                && (window.isEmpty() || memory.hasRoomFor(window.getLast().byteCount()))) {
            isReading = true;
            source.readChunk(this::addChunk);
        }
    }

    private boolean hasUnsentChunk() {
        return !isClosed && nextSequence < firstSequence + window.size();
    }

    private void sendChunk() {
        isAwaitingTransport = false;
        if (hasUnsentChunk()) {
            ChunkSource.Chunk chunk = window.get(nextSequence - firstSequence);
            receiver.sendBulkMessage(
                    new TransferMessage.Chunk(id, sessionId, nextSequence++).appendContent(chunk.content()));
            continueTransfer();
        }
    }

    private void addChunk(ChunkSource.@Nullable Chunk chunk) {
        isReading = false;
        if (isClosed) {
            if (chunk != null) {
                chunk.release().run();
            }
            closeSource();
        } else if (chunk == null) {
            receiver.sendMessage(new TransferMessage.Refusal(id, false));
            close();
        } else {
            window.add(chunk);
            addWindowBytes(chunk.byteCount());
            if (chunk.isLast()) {
                closeSource();
            }
            continueTransfer();
        }
    }

    /** A worker may be using the source, so during a read {@link #addChunk} closes it. */
    private void close() {
        isClosed = true;
        releaseChunks(Integer.MAX_VALUE);
        if (!isReading) {
            closeSource();
        }
    }

    private void closeSource() {
        if (source != null) {
            source.close();
            source = null;
        }
    }
}
