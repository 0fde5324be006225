package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The range and partition tombstones of one partition. They only decide whether a later write wins: the rows that they
 * deleted are gone from the store. The record is an empty {@link CellSection} and the list of tombstones.
 */
public record PartitionHeader(List<RangeTombstone> tombstones) {
    /** A deletion of the rows in {@code keys}. */
    public record RangeTombstone(KeyRange keys, Stamp stamp) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            keys.writeTo(writer);
            stamp.writeTo(writer);
        }

        static RangeTombstone readFrom(ByteReader reader) {
            return new RangeTombstone(KeyRange.readFrom(reader), Stamp.readFrom(reader));
        }
    }

    /** Returns the record, or null if there are no tombstones. */
    public byte @Nullable [] encode() {
        if (tombstones.isEmpty()) {
            return null;
        }
        ByteWriter writer = new ByteWriter();
        CellSection.EMPTY.writeTo(writer);
        return writer.writeList(tombstones, RangeTombstone::writeTo).toByteArray();
    }

    public static PartitionHeader decode(byte @Nullable [] record) {
        if (record == null) {
            return new PartitionHeader(List.of());
        }
        ByteReader reader = new ByteReader(record);
        CellSection.read(reader);
        return new PartitionHeader(reader.readList(RangeTombstone::readFrom));
    }

    /** Returns the stamps of the tombstones that cover {@code rowKey}. */
    public List<Stamp> listCoveringStamps(byte[] rowKey) {
        List<Stamp> stamps = new ArrayList<>(0);
        for (RangeTombstone tombstone : tombstones) {
            if (tombstone.keys().contains(rowKey)) {
                stamps.add(tombstone.stamp());
            }
        }
        return stamps;
    }
}
