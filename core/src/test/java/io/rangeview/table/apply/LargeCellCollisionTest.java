package io.rangeview.table.apply;

import static io.rangeview.table.apply.WideRange.VIEW_KEY_COLUMN_ID;
import static io.rangeview.table.apply.WideRange.assignBlobs;
import static io.rangeview.table.apply.WideRange.assignCells;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.Family;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.read.ReferencedCell;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.LargeCells;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeCellCollisionTest {
    private static final int COLUMN_ID = VIEW_KEY_COLUMN_ID + 1;
    private static final byte[] OLD_VALUE = createValue(1, 2);
    private static final byte[] NEW_VALUE = createValue(2, 1);

    private final WideRange range = new WideRange(1, 1);

    @BeforeEach
    void checkCollision() {
        assertThat(Hashes.hashBytes(NEW_VALUE)).isEqualTo(Hashes.hashBytes(OLD_VALUE));
    }

    @Test
    void replacesValueByOneWithTheSameXxh3InBaseAndView() {
        range.writeEachRow(1, row -> assignBlobs(row, 1, 1));
        writeValue(OLD_VALUE);

        writeValue(NEW_VALUE);

        assertThat(readValue(COLUMN_ID)).isEqualTo(NEW_VALUE);
        assertThat(range.lastBatch
                        .deltas()
                        .decodeDeltas()
                        .getFirst()
                        .mutation()
                        .largeValues()
                        .getFirst()
                        .value())
                .isEqualTo(NEW_VALUE);
    }

    @Test
    void storesCollidingValuesInTwoColumnsOfOneWrite() {
        range.writeRows(2, index -> assignCells(0, COLUMN_ID + index, 1, index == 0 ? OLD_VALUE : NEW_VALUE));

        assertThat(readValue(COLUMN_ID)).isEqualTo(OLD_VALUE);
        assertThat(readValue(COLUMN_ID + 1)).isEqualTo(NEW_VALUE);
    }

    @Test
    void resolvesNoBaseReferenceToACollidingValue() {
        writeValue(OLD_VALUE);
        ReferencedCell reference = new ReferencedCell(
                range.getRowKey(0), readCell(COLUMN_ID).toBaseReference().toBaseCell());
        assertThat(reference.findValue(range.store)).isEqualTo(OLD_VALUE);

        writeValue(null);
        writeValue(NEW_VALUE);

        assertThat(reference.findValue(range.store)).isNull();
    }

    @Test
    void readsAndReplacesValueThatAnEntryOfFormat3Wrote() {
        range.format = EntryFormat.FORMAT_3;
        writeValue(OLD_VALUE);
        Cell oldCell = readCell(COLUMN_ID);
        assertThat(oldCell.payload()).hasSize(12);
        assertThat(new ReferencedCell(
                                range.getRowKey(0), oldCell.toBaseReference().toBaseCell())
                        .findValue(range.store))
                .isEqualTo(OLD_VALUE);

        range.format = EntryFormat.CURRENT;
        writeValue(NEW_VALUE);

        assertThat(readValue(COLUMN_ID)).isEqualTo(NEW_VALUE);
    }

    private void writeValue(byte[] value) {
        range.writeEachRow(1, row -> assignCells(row, COLUMN_ID, 1, value));
    }

    private Cell readCell(int columnId) {
        return Cell.find(
                BaseRow.decode(range.store.get(Family.ROWS, range.getRowKey(0))).cells(), columnId);
    }

    private byte[] readValue(int columnId) {
        return LargeCells.loadValue(range.store, range.getRowKey(0), readCell(columnId));
    }

    /** A word that equals XXH3's secret at its stripe makes the lane's product 0, so the hash only adds the fields. */
    private static byte[] createValue(int firstField, int secondField) {
        return ByteBuffer.allocate(2000)
                .putInt(0xB8FE6C39)
                .putInt(firstField)
                .position(64)
                .putInt(0x7C01812C)
                .putInt(secondField)
                .array();
    }
}
