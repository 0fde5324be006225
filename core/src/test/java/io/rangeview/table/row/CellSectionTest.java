package io.rangeview.table.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CellSectionTest {
    private static final int[] VALUE_LENGTHS = {0, 0, 1, 2, 63, 64, 200, LargeCells.MIN_VALUE_BYTES};

    @Test
    void encodesAnySubsetOfDecodedCellsLikeCellsWithTheirOwnArrays() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2000; round++) {
            List<Cell> cells = new ArrayList<>();
            for (int columnId = 0; columnId < 200; columnId += random.nextInt(1, 30)) {
                byte[] value = new byte[VALUE_LENGTHS[random.nextInt(VALUE_LENGTHS.length)]];
                random.nextBytes(value);
                cells.add(Cell.ofValue(columnId, value, Stamp.NONE));
            }
            List<Cell> decodedCells = CellSection.read(new ByteReader(encodeCells(cells)));
            for (int index = cells.size() - 1; index >= 0; index--) {
                if (random.nextInt(4) == 0) {
                    cells.remove(index);
                    decodedCells.remove(index);
                }
            }

            assertThat(encodeCells(decodedCells)).isEqualTo(encodeCells(cells));
        }
    }

    private static byte[] encodeCells(List<Cell> cells) {
        return new CellSection(false, null, cells).toBytes();
    }
}
