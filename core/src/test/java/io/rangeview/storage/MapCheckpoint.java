package io.rangeview.storage;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** A checkpoint in sorted maps. Its cursors overwrite their slices at each step, so a tier that keeps one stores garbage. */
public final class MapCheckpoint implements CheckpointSource {
    private final long flushNumber;
    private final Map<Family, NavigableMap<byte[], Optional<byte[]>>> records = new EnumMap<>(Family.class);
    private final Map<Family, NavigableMap<byte[], byte[]>> deletionEndsByStart = new EnumMap<>(Family.class);
    private long byteCount;
    private Runnable readableListener = () -> {};

    public MapCheckpoint(long flushNumber) {
        this.flushNumber = flushNumber;
        for (Family family : Family.values()) {
            records.put(family, new TreeMap<>(Arrays::compareUnsigned));
            deletionEndsByStart.put(family, new TreeMap<>(Arrays::compareUnsigned));
        }
    }

    public MapCheckpoint addWrites(WriteSet writes) {
        byteCount += writes.getByteCount();
        for (WriteSet.Operation operation : writes.getOperations()) {
            switch (operation) {
                case WriteSet.Put put -> records.get(put.family()).put(put.key(), Optional.of(put.value()));
                case WriteSet.Delete delete -> records.get(delete.family()).put(delete.key(), Optional.empty());
                case WriteSet.DeleteRange range -> deleteRange(range.family(), range.start(), range.end());
            }
        }
        return this;
    }

    public void setReadableListener(Runnable listener) {
        readableListener = listener;
    }

    @Override
    public void markReadable() {
        readableListener.run();
    }

    @Override
    public long getFlushNumber() {
        return flushNumber;
    }

    /** Differs from the flush number, so that a tier cannot confuse them. */
    @Override
    public long getEpoch() {
        return 10 * flushNumber;
    }

    @Override
    public long estimateByteCount() {
        return byteCount;
    }

    @Override
    public List<KeyRange> listRangeDeletions(Family family) {
        return deletionEndsByStart.get(family).entrySet().stream()
                .map(deletion -> new KeyRange(deletion.getKey(), deletion.getValue()))
                .toList();
    }

    @Override
    public RecordCursor openChangedRecords(Family family, KeyRange keys) {
        return new Cursor(records.get(family)
                .subMap(keys.start(), keys.isEmpty() ? keys.start() : keys.end())
                .entrySet()
                .iterator());
    }

    private void deleteRange(Family family, byte[] start, byte[] end) {
        records.get(family).subMap(start, end).clear();
        KeyRange union = new KeyRange(start, end);
        for (KeyRange other : new ArrayList<>(listRangeDeletions(family))) {
            if (!other.intersect(union).isEmpty()) {
                deletionEndsByStart.get(family).remove(other.start());
                union = new KeyRange(
                        Arrays.compareUnsigned(other.start(), union.start()) < 0 ? other.start() : union.start(),
                        Arrays.compareUnsigned(other.end(), union.end()) > 0 ? other.end() : union.end());
            }
        }
        deletionEndsByStart.get(family).put(union.start(), union.end());
    }

    private static final class Cursor implements RecordCursor {
        private final Iterator<Map.Entry<byte[], Optional<byte[]>>> entries;
        private byte[] key = {};
        private Optional<byte[]> value = Optional.empty();

        Cursor(Iterator<Map.Entry<byte[], Optional<byte[]>>> entries) {
            this.entries = entries;
        }

        @Override
        public boolean next() {
            close();
            if (!entries.hasNext()) {
                return false;
            }
            Map.Entry<byte[], Optional<byte[]>> entry = entries.next();
            key = entry.getKey().clone();
            value = entry.getValue().map(byte[]::clone);
            return true;
        }

        @Override
        public ByteSlice getKey() {
            return new ByteSlice(key);
        }

        @Override
        public boolean isDeletion() {
            return value.isEmpty();
        }

        @Override
        public ByteSlice getValue() {
            return new ByteSlice(value.orElseThrow());
        }

        @Override
        public void close() {
            Arrays.fill(key, (byte) 0xDB);
            value.ifPresent(bytes -> Arrays.fill(bytes, (byte) 0xDB));
        }
    }
}
