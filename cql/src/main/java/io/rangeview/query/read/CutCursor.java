package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.RetainedCut;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;
import java.util.List;

/**
 * What a paging state holds if its page has read several view partitions in a cut.
 *
 * @param rowDigest the {@link PartitionDigester} sum of the rows before the page's end
 * @param departedRowHashes the hashes of the rows that were before the end of a page in an earlier cut, and have left those keys
 */
record CutCursor(RetainedCut cut, long rowDigest, List<Long> departedRowHashes) implements PageCursor {
    @Override
    public void writeTo(ByteWriter writer) {
        cut.writeTo(writer);
        writer.writeLong(rowDigest).writeList(departedRowHashes, (hash, output) -> output.writeLong(hash));
    }

    static CutCursor readFrom(ByteReader reader) {
        return new CutCursor(RetainedCut.readFrom(reader), reader.readLong(), reader.readList(ByteReader::readLong));
    }

    @Override
    public boolean isValidFor(Table table, RangeLayout layout) {
        return table.view() != null
                && cut.members().size() <= layout.rangeCount()
                && cut.listIds().stream().allMatch(id -> id.viewRange() < layout.rangeCount());
    }
}
