package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.RetainedCut;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;

/**
 * What a paging state holds if its page has read several view partitions in a cut.
 *
 * @param rowDigest the {@link PartitionDigester} sum of the rows before the page's end
 */
record CutCursor(RetainedCut cut, long rowDigest, RemovedRows removedRows) implements PageCursor {
    @Override
    public void writeTo(ByteWriter writer) {
        cut.writeTo(writer);
        removedRows.writeTo(writer.writeLong(rowDigest));
    }

    static CutCursor readFrom(ByteReader reader) {
        return new CutCursor(RetainedCut.readFrom(reader), reader.readLong(), RemovedRows.readFrom(reader));
    }

    @Override
    public boolean isValidFor(Table table, RangeLayout layout) {
        return table.view() != null
                && cut.members().size() <= layout.rangeCount()
                && cut.listIds().stream().allMatch(id -> id.viewRange() < layout.rangeCount());
    }
}
