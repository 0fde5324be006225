package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.row.Hashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one log entry changed.
 *
 * @param chain the delta chain after the entry: a running hash of every digest delta of the range, and of the rows
 *     that failed conditions have returned
 * @param outcome the write that the entry finished, if any
 */
public record EntryChanges(long chain, @Nullable WriteOutcome outcome, List<RowChange> rowChanges)
        implements Encodable {
    public static EntryChanges create(
            long index, long previousChain, @Nullable WriteOutcome outcome, List<RowChange> rowChanges) {
        long chain = previousChain;
        for (RowChange rowChange : rowChanges) {
            chain = Hashes.combine(chain + index, rowChange.digestDelta());
            for (SegmentChange segmentChange : rowChange.segmentChanges()) {
                chain = Hashes.combine(chain, segmentChange.digestDelta());
            }
        }
        if (outcome != null && outcome.currentRows() != null) {
            chain = Hashes.combine(
                    chain + index, Hashes.hashBytes(outcome.currentRows().rows()));
        }
        return new EntryChanges(chain, outcome == null ? null : outcome.toRetained(), rowChanges);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(chain).writeBoolean(outcome != null);
        if (outcome != null) {
            outcome.writeTo(writer);
        }
        writer.writeList(rowChanges, RowChange::writeTo);
    }

    static EntryChanges readFrom(ByteReader reader, int formatVersion) {
        return new EntryChanges(
                reader.readLong(),
                reader.readBoolean() ? WriteOutcome.readFrom(reader, formatVersion) : null,
                reader.readList(input -> RowChange.readFrom(input, formatVersion)));
    }
}
