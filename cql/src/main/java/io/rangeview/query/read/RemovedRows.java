package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows that have left the keys of a read's earlier pages, and so must not appear on a later one.
 *
 * @param unlistedSinceMicros 0, or the cluster time after which further rows have left than {@code rowIds} can hold
 */
record RemovedRows(List<Long> rowIds, long unlistedSinceMicros) implements Encodable {
    static final RemovedRows NONE = new RemovedRows(List.of(), 0);

    /** Bounds the size of a paging state. */
    private static final int MAX_ROW_COUNT = 2048;

    boolean isComplete() {
        return unlistedSinceMicros == 0;
    }

    /** Adds the rows that have left after {@code sinceMicros}. */
    RemovedRows addRows(Collection<Long> addedIds, long sinceMicros) {
        List<Long> allIds =
                Stream.concat(rowIds.stream(), addedIds.stream()).distinct().toList();
        if (allIds.size() <= MAX_ROW_COUNT) {
            return new RemovedRows(allIds, unlistedSinceMicros);
        }
        return isComplete() ? new RemovedRows(rowIds, Math.max(1, sinceMicros)) : this;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(rowIds, (rowId, output) -> output.writeLong(rowId)).writeLong(unlistedSinceMicros);
    }

    static RemovedRows readFrom(ByteReader reader) {
        return new RemovedRows(reader.readList(ByteReader::readLong), reader.readLong());
    }
}
