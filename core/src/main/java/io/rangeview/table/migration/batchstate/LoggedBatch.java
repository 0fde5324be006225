package io.rangeview.table.migration.batchstate;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.PartitionWrite;
import java.util.List;

/** A logged batch as releases up to 0.3.0 stored it. */
public record LoggedBatch(List<PartitionWrite> parts) implements Encodable {
    public static final int MAX_PARTS = 1024;

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(parts, PartitionWrite::writeTo);
    }

    public static LoggedBatch readFrom(ByteReader reader) {
        return new LoggedBatch(reader.readList(PartitionWrite::readFrom));
    }
}
