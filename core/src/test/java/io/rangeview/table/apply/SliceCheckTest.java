package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.WAYPOINTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ElementUpdate;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.edit.ReadPartitions;
import io.rangeview.table.slice.SliceCheck;
import io.rangeview.table.slice.SliceDigests;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The check of the slices that an unconfirmed entry has read. The confirmed entries have written one list. */
final class SliceCheckTest {
    private final ExtendedRange range = new ExtendedRange();
    private final SliceDigests digests = new SliceDigests(TestRange.KEYSPACE);
    private long digestIndex;

    @BeforeEach
    void writeList() {
        range.write(ExtendedRange.assign(1, WAYPOINTS, ExtendedRange.encodeTexts("a")));
        digests.addTable(TestRange.TABLE_ID, 16);
        digests.addEntries(new ChangeLog(range.range.baseStore, TestRange.KEYSPACE), 0, 1);
        digestIndex = range.range.getAppliedIndex();
    }

    @Test
    void sliceMatchesAfterAWriteThatItsDigestLacks() {
        AppliedBatch batch = setFirstElement();

        assertThat(batch.outcomes().getFirst().failure()).isNull();
        assertThat(checkSlice(batch.readPartitions())).isEqualTo(SliceCheck.Status.MATCHED);
    }

    /** The intact replicas have applied the write. */
    @Test
    void sliceMismatchesAfterAWriteThatFailedOnAMissingRow() {
        WriteSet writes = new WriteSet();
        writes.delete(Family.ROWS, TestRange.getRowKey(1));
        range.range.baseStore.write(writes);

        AppliedBatch batch = setFirstElement();

        assertThat(batch.outcomes().getFirst().failure()).hasMessageContaining("list index 0 is out of bounds");
        assertThat(checkSlice(batch.readPartitions())).isEqualTo(SliceCheck.Status.MISMATCHED);
    }

    private AppliedBatch setFirstElement() {
        var update = ExtendedRange.updateElements(
                1, WAYPOINTS, ElementUpdate.Kind.SET, Values.encodeInt(0), Values.encodeText("b"));
        return range.range.applyBatch(range.encodeWrite(
                range.createWriteId(), WriteKind.PLAIN, ExtendedRange.createWrite(WriteTimestamp.NONE, update)));
    }

    private SliceCheck.Status checkSlice(ReadPartitions partitions) {
        assertThat(partitions.getCount()).isOne();
        long partition = partitions.getPartition(0);
        int tableId = ReadPartitions.getTableId(partition);
        try (SliceCheck check = new SliceCheck(range.range.baseStore, TestRange.KEYSPACE, digestIndex)) {
            check.addSlice(digests, tableId, digests.getSliceIndex(tableId, ReadPartitions.getToken(partition)));
            return check.checkChunk(1 << 20);
        }
    }
}
