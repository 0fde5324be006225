package io.rangeview.bench.shape;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AnswerCheckerTest {
    private static final TableLayout LAYOUT =
            TableLayout.REFERENCE.withKey(KeyLayout.CLUSTERED).withRows(3);

    private final CellRecord record = new CellRecord(LAYOUT, 2);
    private final List<List<@Nullable ByteBuffer>> rows =
            new ArrayList<>(List.of(createRow(0), createRow(1), createRow(2)));

    @Test
    void acceptsTheRecordedRows() {
        assertThat(findDifference()).isNull();
    }

    @Test
    void reportsMissingRow() {
        rows.removeLast();
        assertThat(findDifference()).isEqualTo("expected 3 rows, got 2");
    }

    @Test
    void reportsRepeatedRow() {
        rows.add(createRow(1));
        assertThat(findDifference()).isEqualTo("row 1 appears twice");
    }

    @Test
    void reportsRowThatWasNeverWritten() {
        rows.getLast().set(LAYOUT.getColumnCount() + 1, encodeInt(3));
        assertThat(findDifference()).isEqualTo("a row has a key that was never written");
    }

    @Test
    void reportsRowUnderAnotherViewKey() {
        rows.getFirst().set(0, encodeInt(1));
        assertThat(findDifference()).isEqualTo("column c0 of row 0 differs from the last write");
    }

    @Test
    void reportsLostUpdateUntilItIsApplied() {
        CellRecord.Write write = record.updateCell(2, 7);
        assertThat(findDifference()).isEqualTo("column c7 of row 2 differs from the last write");
        rows.getLast().set(7, write.values().getFirst());
        assertThat(findDifference()).isNull();
    }

    @Test
    void countsAWriteAsSupersededOnlyAfterALaterUpdateOfItsCell() {
        CellRecord.Write write = record.updateCell(2, 7);
        record.updateCell(2, 6);
        assertThat(record.isSuperseded(write)).isFalse();
        record.updateCell(2, 7);
        assertThat(record.isSuperseded(write)).isTrue();
    }

    @Test
    void reportsNullValue() {
        rows.getFirst().set(3, null);
        assertThat(findDifference()).isEqualTo("column c3 of row 0 differs from the last write");
    }

    private @Nullable String findDifference() {
        var checker = new AnswerChecker(record, LAYOUT.rowCount());
        rows.forEach(row -> checker.checkRow(row::get));
        return checker.findDifference();
    }

    private List<@Nullable ByteBuffer> createRow(int rowIndex) {
        List<@Nullable ByteBuffer> row = new ArrayList<>(
                record.createLoadWrite(rowIndex, 0, LAYOUT.getColumnCount()).values());
        row.addAll(record.getKey(rowIndex));
        return row;
    }

    private static ByteBuffer encodeInt(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(0, value);
    }
}
