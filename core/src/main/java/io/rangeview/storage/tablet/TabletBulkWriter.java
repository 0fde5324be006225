package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes many rows as a run of their own, past the memory layer. The wrapped tier's writer gets the large cells. */
final class TabletBulkWriter implements BulkWriter {
    /** Each run slows reads, so it must have this fraction of a checkpoint. Fewer rows go to the memory layer. */
    private static final int MIN_RUN_DIVISOR = 32;

    private final BulkWriter wrappedWriter;
    private final BulkWriteTarget target;
    private final ExtentFiles files;
    private final ExtentWriter segmentWriter;
    private final ValueEncoder encoder;
    private final Consumer<List<Segment>> runCommitter;
    private final WriteSet bufferedRows = new WriteSet();
    private boolean writesRun;
    private List<Segment> segments = List.of();

    /** {@code runCommitter} takes over the segments. */
    TabletBulkWriter(
            BulkWriter wrappedWriter,
            BulkWriteTarget target,
            ExtentFiles files,
            ExtentWriter segmentWriter,
            Consumer<List<Segment>> runCommitter) {
        this.wrappedWriter = wrappedWriter;
        this.target = target;
        this.files = files;
        this.encoder = new ValueEncoder(files.getValueCodes());
        this.segmentWriter = segmentWriter;
        this.runCommitter = runCommitter;
    }

    @Override
    public void addRow(byte[] key, byte[] record) {
        if (writesRun) {
            segmentWriter.addRecord(new ByteSlice(key), encoder.encodeValue(new ByteSlice(record)));
            return;
        }
        bufferedRows.put(Family.ROWS, key, record);
        if (bufferedRows.getByteCount() >= target.getBulkWriteBytes() / MIN_RUN_DIVISOR) {
            writesRun = true;
            for (int index = 0; index < bufferedRows.getOperationCount(); index++) {
                addRow(bufferedRows.copyKey(index), bufferedRows.shareValue(index));
            }
            bufferedRows.clearOperations();
        }
    }

    @Override
    public void addLargeCell(byte[] key, ByteReader value, byte @Nullable [] digest) {
        wrappedWriter.addLargeCell(key, value, digest);
    }

    @Override
    public void syncFiles() {
        segments = segments.isEmpty() ? segmentWriter.finishExtents() : segments;
        wrappedWriter.syncFiles();
    }

    @Override
    public void commitWrites(WriteSet writes) {
        syncFiles();
        if (!segments.isEmpty()) {
            target.commitRows(
                    segments.getFirst().keys().withEnd(segments.getLast().keys().end()), () -> {
                        List<Segment> committedSegments = segments;
                        segments = List.of();
                        runCommitter.accept(committedSegments);
                    });
        }
        bufferedRows.addAll(writes);
        wrappedWriter.commitWrites(bufferedRows);
    }

    @Override
    public void close() {
        segmentWriter.discardExtents();
        segments.forEach(segment -> files.freeExtent(segment.extent()));
        segments = List.of();
        wrappedWriter.close();
    }
}
