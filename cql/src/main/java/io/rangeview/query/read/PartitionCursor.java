package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.SnapshotId;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import java.util.List;

/**
 * What a paging state holds if its page ended within a view partition whose rows can move.
 *
 * @param snapshotIds the snapshots of that page, one for each bucket
 * @param rowDigest the {@link PartitionDigester} sum of the partition's rows that all pages so far have scanned
 */
record PartitionCursor(List<SnapshotId> snapshotIds, long rowDigest) implements PageCursor {

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(snapshotIds, SnapshotId::writeTo).writeLong(rowDigest);
    }

    static PartitionCursor readFrom(ByteReader reader) {
        return new PartitionCursor(reader.readList(SnapshotId::readFrom), reader.readLong());
    }

    @Override
    public boolean isValidFor(Table table, RangeLayout layout) {
        ViewDefinition view = table.view();
        return view != null
                && snapshotIds.size() == view.bucketCount()
                && snapshotIds.stream().allMatch(id -> id.viewRange() < layout.rangeCount());
    }
}
