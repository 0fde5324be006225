package io.rangeview.table.migration.batchstate;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * States that a range has logged a batch, or that it never will.
 *
 * @param logIndex of the entry that logged the batch, or {@link #ABORTED}
 */
public record BatchDecision(long batchId, long logIndex) implements Encodable {
    public static final long ABORTED = 0;

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(batchId).writeVarLong(logIndex);
    }

    public static BatchDecision readFrom(ByteReader reader) {
        return new BatchDecision(reader.readLong(), reader.readVarLong());
    }
}
