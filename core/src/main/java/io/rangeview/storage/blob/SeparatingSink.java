package io.rangeview.storage.blob;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Stores the large cells of one flush in blob files, and holds back the operations on their references. */
final class SeparatingSink implements WriteSink {
    private final DeduplicatingWriter writer;
    private final FileGroups groups;
    private final List<Consumer<WriteSink>> referenceOperations = new ArrayList<>();

    /** The deletions minus the puts. A row that moves to another key is one of each. */
    private long netDeletionCount;

    private boolean hasRangeDeletion;

    SeparatingSink(DeduplicatingWriter writer, FileGroups groups) {
        this.groups = groups;
        this.writer = writer;
    }

    /** Passes the references to {@code databaseSink}. The writer must have published its file. */
    void publishReferences(WriteSink databaseSink) {
        referenceOperations.forEach(operation -> operation.accept(databaseSink));
    }

    /** Tells {@code schedule} how much garbage these writes may have made. */
    void reportChanges(CollectionSchedule schedule) {
        if (!referenceOperations.isEmpty()) {
            schedule.recordDeletions(Math.max(netDeletionCount, 0));
            schedule.recordChanges(writer.getByteCount(), hasRangeDeletion);
        }
    }

    @Override
    public void put(Family family, byte[] key, byte[] value) {
        netDeletionCount--;
        byte[] reference = BlobStore.isReference(family, value)
                ? value
                : writer.storeValue(key, value).toBytes();
        referenceOperations.add(sink -> sink.put(family, key, reference));
    }

    /** A value that is stored at once needs no copy. */
    @Override
    public void put(Family family, ByteSlice key, ByteSlice value) {
        byte[] array = value.getArray();
        boolean isBorrowed = array.length == value.getLength() && !BlobStore.isReference(family, array);
        put(family, key.toByteArray(), isBorrowed ? array : value.toByteArray());
    }

    @Override
    public void delete(Family family, byte[] key) {
        netDeletionCount++;
        referenceOperations.add(sink -> sink.delete(family, key));
    }

    @Override
    public void deleteRange(Family family, byte[] start, byte[] end) {
        hasRangeDeletion = true;
        groups.removeGroup(start);
        referenceOperations.add(sink -> sink.deleteRange(family, start, end));
    }
}
