package io.rangeview.view.paging;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.CutKeys;
import io.rangeview.request.CutOperation;
import io.rangeview.request.ViewKeyChange;
import io.rangeview.table.apply.FeedRow;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The latest inserts and deletes of one node's views whose rows can move. Times are those of {@link MoveHistory}. Thread-safe. */
public final class KeyChangeLog {
    private static final int MAX_BYTES = 8 << 20;
    private static final int CHUNK_BYTES = 64 << 10;

    /** The full chunks, oldest first. */
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();

    private final ByteWriter writer = new ByteWriter();
    private long latestMicros = Long.MIN_VALUE;
    private long evictedMicros = Long.MIN_VALUE;
    private long byteCount;

    /** Each entry has a time, a row ID, whether it is a delete, and a key. None is after {@code latestMicros}. */
    private record Chunk(byte[] entries, long latestMicros) {}

    /** Selects changes without their keys, which are then not decoded. */
    public interface Filter {
        boolean matchesChange(long rowId, boolean isDelete);
    }

    /** {@code operation} must {@linkplain CutOperation#listsChanges list changes}. */
    public static Filter createFilter(CutOperation operation, List<Long> rowIds) {
        LongHashSet rowIdSet = new LongHashSet();
        rowIdSet.addAll(rowIds);
        return switch (operation) {
            case LIST_DELETES -> (_, isDelete) -> isDelete;
            case LIST_INSERTS -> (rowId, isDelete) -> !isDelete && rowIdSet.contains(rowId);
            default -> (_, _) -> true;
        };
    }

    /** Takes a row of a live frame. */
    public synchronized void addRow(FeedRow row, long nowMicros) {
        latestMicros = Math.max(latestMicros, nowMicros);
        if (row.getBaseKeyHash() != RowMutation.NO_HASH) {
            ByteSlice key = row.getKey();
            writer.writeLong(nowMicros)
                    .writeLong(RowMutation.getRowId(row.getBaseKeyHash()))
                    .writeBoolean(row.isDelete());
            writer.writeVarLong(key.getLength()).writeRaw(key.getArray(), key.getOffset(), key.getLength());
        }
        if (writer.getLength() >= CHUNK_BYTES) {
            finishChunk();
        }
    }

    /** Returns the encoded changes of {@code keys} from {@code sinceMicros} on, or null if some are evicted or they exceed {@code maxResultBytes}. */
    public byte @Nullable [] encodeChanges(CutKeys keys, long sinceMicros, Filter filter, int maxResultBytes) {
        List<Chunk> recentChunks = listChunks(sinceMicros);
        if (recentChunks == null) {
            return null;
        }
        ByteWriter result = new ByteWriter();
        for (Chunk chunk : recentChunks) {
            ByteReader reader = new ByteReader(chunk.entries());
            while (reader.hasRemaining()) {
                long timeMicros = reader.readLong();
                long rowId = reader.readLong();
                boolean isDelete = reader.readBoolean();
                if (timeMicros < sinceMicros || !filter.matchesChange(rowId, isDelete)) {
                    reader.skip(reader.readCount());
                    continue;
                }
                byte[] key = reader.readBytes();
                if (keys.containsKey(key)) {
                    new ViewKeyChange(key, rowId, isDelete).writeTo(result);
                }
            }
            if (result.getLength() > maxResultBytes) {
                return null;
            }
        }
        return result.toByteArray();
    }

    private synchronized @Nullable List<Chunk> listChunks(long sinceMicros) {
        if (evictedMicros >= sinceMicros) {
            return null;
        }
        List<Chunk> recentChunks = new ArrayList<>(chunks);
        recentChunks.add(new Chunk(writer.toByteArray(), latestMicros));
        recentChunks.removeIf(chunk -> chunk.latestMicros() < sinceMicros);
        return recentChunks;
    }

    private void finishChunk() {
        chunks.addLast(new Chunk(writer.toByteArray(), latestMicros));
        byteCount += writer.getLength();
        writer.truncate(0);
        while (byteCount > MAX_BYTES) {
            Chunk oldest = chunks.removeFirst();
            byteCount -= oldest.entries().length;
            evictedMicros = oldest.latestMicros();
        }
    }
}
