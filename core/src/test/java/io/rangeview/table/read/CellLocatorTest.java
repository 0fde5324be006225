package io.rangeview.table.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CellLocatorTest {
    private static final int[] COLUMN_IDS = {1, 2, 5, 127, 128, 300};
    private static final int[] VALUE_LENGTHS = {0, 1, 8, 15, 16, 17, 63, 64, 8191, 8192};

    @Test
    void copiesTheSelectedValuesOfRecordsWithOtherColumnsAndLengths() {
        var random = new SplittableRandom(1);
        var locator = new CellLocator(129);
        int[] selectedIds = {128, 1, 5, 5, 3, 127};
        for (int recordIndex = 0; recordIndex < 2000; recordIndex++) {
            Map<Integer, byte[]> values = new TreeMap<>();
            ByteWriter cells = new ByteWriter();
            for (int columnId : COLUMN_IDS) {
                if (random.nextBoolean()) {
                    byte[] value = new byte[VALUE_LENGTHS[random.nextInt(VALUE_LENGTHS.length)]];
                    random.nextBytes(value);
                    values.put(columnId, value);
                    cells.writeVarLong(columnId).writeVarLong(2L * value.length).writeRaw(value);
                }
            }
            byte[] record = cells.toByteArray();
            ByteWriter expectedRow = new ByteWriter();
            for (int columnId : selectedIds) {
                RowProjector.appendValue(values.get(columnId), expectedRow);
            }
            ByteWriter row = new ByteWriter(random.nextInt(100));

            locator.locateCells(new ByteReader(record), values.size());

            assertThat(locator.appendInlineValues(record, selectedIds, 0, row)).isEqualTo(selectedIds.length);
            assertThat(row.toByteArray()).isEqualTo(expectedRow.toByteArray());
        }
    }

    @Test
    void refusesAValueThatExceedsItsRecord() {
        byte[] array = {1, 2 * 4, 0, 0, 0, 0};

        assertThatThrownBy(() -> new CellLocator(2).locateCells(new ByteReader(array, 0, 5), 1))
                .isInstanceOf(DecodingException.class);
    }
}
