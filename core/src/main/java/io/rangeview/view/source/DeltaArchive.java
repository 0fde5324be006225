package io.rangeview.view.source;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/**
 * The released delta batches of one shard, as a log of bytes in recycled chunks. They are rarely read, and as objects every
 * young collection would copy them all. See journal/design/garbage-collection.md.
 *
 * <pre>
 * address   chunk number (high 4 bytes), offset in the chunk (low 4 bytes)
 * record    address of the range's previous record (8 bytes), {@link DeltaBatch}
 * </pre>
 */
final class DeltaArchive {
    static final long NO_ADDRESS = -1;

    private static final int CHUNK_COUNT = 256;
    private static final int MAX_SPARE_CHUNK_COUNT = CHUNK_COUNT / 16;

    private final int chunkBytes;
    private final List<Chunk> chunks = new ArrayList<>();
    private final ArrayDeque<Chunk> spareChunks = new ArrayDeque<>();
    private long firstChunkNumber;
    private long byteCount;

    private static final class Chunk {
        final ByteWriter records;

        // One element for each record.
        List<LongConsumer> removalListeners = new ArrayList<>();
        final LongArrayList endIndexes = new LongArrayList();

        long lastAppendNanos;

        Chunk(int byteCount) {
            records = new ByteWriter(byteCount);
        }

        int getCapacity() {
            return records.getArray().length;
        }
    }

    /** Creates an archive whose owner keeps it within {@code maxBytes}. */
    DeltaArchive(long maxBytes) {
        this.chunkBytes = Math.toIntExact(maxBytes / CHUNK_COUNT);
    }

    /**
     * Appends {@code batch} and returns its address.
     *
     * @param estimatedBytes normally at least the size of the record
     * @param removalListener gets the index at which the batch ends, once it is removed
     */
    long appendBatch(
            DeltaBatch batch, int estimatedBytes, long previousAddress, LongConsumer removalListener, long nowNanos) {
        Chunk chunk = getChunkWithRoom(estimatedBytes);
        long address = (firstChunkNumber + chunks.size() - 1) << Integer.SIZE | chunk.records.getLength();
        int oldCapacity = chunk.getCapacity();
        batch.writeTo(chunk.records.writeLong(previousAddress));
        byteCount += chunk.getCapacity() - oldCapacity;
        chunk.removalListeners.add(removalListener);
        chunk.endIndexes.addLong(batch.end().cursor());
        chunk.lastAppendNanos = nowNanos;
        return address;
    }

    /** Returns the batch at {@code lastAddress} and its remaining predecessors, as far as they end after {@code cursor}. */
    List<DeltaBatch> readBatchesAfter(long cursor, long lastAddress) {
        List<DeltaBatch> batches = new ArrayList<>();
        long address = lastAddress;
        while (address >> Integer.SIZE >= firstChunkNumber) {
            ByteWriter records = chunks.get((int) ((address >> Integer.SIZE) - firstChunkNumber)).records;
            ByteReader reader = new ByteReader(records.getArray(), (int) address, records.getLength() - (int) address);
            address = reader.readLong();
            DeltaBatch batch = DeltaBatch.readFrom(reader);
            if (batch.end().cursor() <= cursor) {
                break;
            }
            batches.add(batch);
        }
        return batches.reversed();
    }

    /** Returns the size of the chunks that hold records. */
    long getByteCount() {
        return byteCount;
    }

    /** Removes the chunks whose batches were all appended before {@code timeNanos}. */
    void removeChunksBefore(long timeNanos) {
        while (!chunks.isEmpty() && chunks.getFirst().lastAppendNanos - timeNanos < 0) {
            removeOldestChunk();
        }
    }

    void removeOldestChunk() {
        Chunk chunk = chunks.removeFirst();
        firstChunkNumber++;
        byteCount -= chunk.getCapacity();
        for (int index = 0; index < chunk.endIndexes.size(); index++) {
            chunk.removalListeners.get(index).accept(chunk.endIndexes.getLong(index));
        }
        if (chunk.getCapacity() == chunkBytes && spareChunks.size() < MAX_SPARE_CHUNK_COUNT) {
            chunk.records.truncate(0);
            chunk.removalListeners.clear();
            chunk.endIndexes.clear();
            spareChunks.push(chunk);
        }
    }

    private Chunk getChunkWithRoom(int requiredBytes) {
        Chunk chunk = chunks.isEmpty() ? null : chunks.getLast();
        if (chunk != null && chunk.getCapacity() - chunk.records.getLength() >= requiredBytes) {
            return chunk;
        }
        if (!spareChunks.isEmpty() && requiredBytes <= chunkBytes) {
            chunk = spareChunks.pop();
            // A store into a young array needs no memory fence.
            chunk.removalListeners = new ArrayList<>();
        } else {
            chunk = new Chunk(Math.max(requiredBytes, chunkBytes));
        }
        chunks.add(chunk);
        byteCount += chunk.getCapacity();
        return chunk;
    }
}
