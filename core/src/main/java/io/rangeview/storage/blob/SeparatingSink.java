package io.rangeview.storage.blob;

import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes one flush to RocksDB's sink, with its large cells in a new blob file. It holds back the operations on large cells
 * until that file is readable.
 */
final class SeparatingSink implements WriteSink, AutoCloseable {
    private final BlobFiles files;
    private final List<Consumer<WriteSink>> largeCellOperations = new ArrayList<>();
    private @Nullable WriteSink target;
    private @Nullable BlobWriter writer;
    private boolean hasRangeDeletion;

    SeparatingSink(BlobFiles files) {
        this.files = files;
    }

    void copyWrites(Consumer<WriteSink> source, WriteSink databaseSink) {
        target = databaseSink;
        source.accept(this);
        if (writer != null) {
            files.addFile(writer.finishFile());
        }
        largeCellOperations.forEach(operation -> operation.accept(databaseSink));
    }

    void syncFile(LongConsumer pacer) {
        if (writer != null) {
            writer.syncFile(pacer);
        }
    }

    /** Tells {@code schedule} how much garbage these writes may have made. */
    void reportChanges(CollectionSchedule schedule) {
        if (!largeCellOperations.isEmpty()) {
            schedule.recordChanges(writer == null ? 0 : writer.getByteCount(), hasRangeDeletion);
        }
    }

    @Override
    public void put(Family family, byte[] key, byte[] value) {
        byte[] storedValue = family == Family.LARGE_CELLS ? appendBlob(key, value) : value;
        addOperation(family, sink -> sink.put(family, key, storedValue));
    }

    @Override
    public void delete(Family family, byte[] key) {
        addOperation(family, sink -> sink.delete(family, key));
    }

    @Override
    public void deleteRange(Family family, byte[] start, byte[] end) {
        hasRangeDeletion |= family == Family.LARGE_CELLS;
        addOperation(family, sink -> sink.deleteRange(family, start, end));
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
    }

    private byte[] appendBlob(byte[] key, byte[] value) {
        if (writer == null) {
            writer = files.createWriter();
        }
        return writer.append(key, value).toBytes();
    }

    private void addOperation(Family family, Consumer<WriteSink> operation) {
        if (family == Family.LARGE_CELLS) {
            largeCellOperations.add(operation);
        } else {
            operation.accept(Objects.requireNonNull(target));
        }
    }
}
