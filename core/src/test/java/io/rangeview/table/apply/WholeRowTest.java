package io.rangeview.table.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ScratchBuffer;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Tests {@link ChangeRecorder#recordImage}, by mirroring a range that applies writes. */
final class WholeRowTest {
    private final TestRange source = new TestRange();
    private final TestRange mirror = new TestRange();

    @Test
    void imagesGiveTheRowsLargeCellsViewRowsAndDigestDeltasOfTheWrites() {
        Random random = new Random(1);
        for (int step = 0; step < 2000; step++) {
            List<RowChange> changes = source.applyBatch(source.encodeRandomWrite(random))
                    .record()
                    .entries()
                    .getFirst()
                    .rowChanges();

            // The mirror derives its expiry index itself.
            List<RowChange> mirroredChanges = changes.stream()
                    .filter(change -> RowKeys.getTableId(change.rowKey()) == TestRange.TABLE_ID)
                    .flatMap(change -> mirrorRecord(change.rowKey()).stream())
                    .toList();

            assertThat(mirroredChanges)
                    .map(RowChange::toBytes)
                    .containsExactlyElementsOf(
                            changes.stream().map(RowChange::toBytes).toList());

            for (Family family : List.of(Family.ROWS, Family.LARGE_CELLS)) {
                assertThat(TestRange.dumpFamily(mirror.baseStore, family))
                        .isEqualTo(TestRange.dumpFamily(source.baseStore, family));
                assertThat(TestRange.dumpFamily(mirror.viewStore, family))
                        .isEqualTo(TestRange.dumpFamily(source.viewStore, family));
            }
        }
    }

    /** Stores the source's record at {@code key} in the mirror, with only the large values that the mirror lacks. */
    private List<RowChange> mirrorRecord(byte[] key) {
        byte[] record = source.baseStore.get(Family.ROWS, key);
        byte[] oldRecord = mirror.baseStore.get(Family.ROWS, key);
        RowBuffer buffer = new RowBuffer(mirror.baseStore, new ApplyBudget(_ -> {}));
        buffer.setWrites(new WriteSet());
        ChangeRecorder recorder = new ChangeRecorder(mirror.state, buffer, new ScratchBuffer(0));
        List<RowChange> changes = recorder.startEntry(mirror.getAppliedIndex() + 1);
        if (RowKeys.isPartitionHeaderKey(key)) {
            recorder.recordInternal(key, oldRecord, record);
        } else {
            RowMutation update = RowMutation.createUpdate(
                    key,
                    record,
                    BaseRow.decode(oldRecord).cells(),
                    BaseRow.decode(record).cells(),
                    cell -> LargeCells.loadValue(source.baseStore, key, cell));
            recorder.recordImage(
                    mirror.state.getSchema().findBaseTable(TestRange.TABLE_ID),
                    new RowMutation(key, record, update.largeValues(), List.of()),
                    oldRecord);
        }
        mirror.baseStore.write(buffer.getWrites());
        WriteSet viewWrites = new WriteSet();
        recorder.getDeltas().decodeDeltas().forEach(delta -> delta.mutation().addTo(viewWrites));
        mirror.viewStore.write(viewWrites);
        return changes;
    }
}
