package io.rangeview.table.edit;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.storage.Family;
import io.rangeview.table.apply.TestRange;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write of many new rows to a store that exceeds its memory. */
final class ProbedKeysTest {
    private static final int ROW_COUNT = 100;

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 50, 99, 200})
    void keepsTheCellsOfAStoredRow(int storedStop) {
        TestRange probedRange = writeRows(storedStop, true);

        assertThat(TestRange.dumpFamily(probedRange.baseStore, Family.ROWS))
                .isEqualTo(TestRange.dumpFamily(writeRows(storedStop, false).baseStore, Family.ROWS));
    }

    @Test
    void readsNoKeyOfAnEmptyInterval() {
        assertThat(writeRows(-1, false).baseStore.getPointReadCount()
                        - writeRows(-1, true).baseStore.getPointReadCount())
                .isEqualTo(ROW_COUNT - 1);
    }

    private static TestRange writeRows(int storedStop, boolean exceedsCache) {
        TestRange range = new TestRange();
        range.baseStore.setExceedsScanCache(exceedsCache);
        range.write(WriteTimestamp.NONE, TestRange.update(storedStop, TestRange.STATUS, "stored"));
        range.write(
                WriteTimestamp.NONE,
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(stop -> TestRange.update(stop, TestRange.NOTE, "new"))
                        .toArray(RowOperation[]::new));
        return range;
    }
}
