package io.rangeview.bench.checker;

import static io.rangeview.bench.history.Operation.DRIVER_MOVE;
import static io.rangeview.bench.history.WriteOutcome.ACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.bench.history.RecordFixture;
import io.rangeview.bench.history.ShipmentView;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The row's version 1 precedes the backup, version 2 is written during it, and version 3 after it. */
class RestoreCheckerTest {
    private final RecordFixture fixture = new RecordFixture();
    private int row;
    private RestoreChecker checker;

    @BeforeEach
    void writeAroundBackup() {
        row = fixture.insertRowFollowedBy(DRIVER_MOVE, DRIVER_MOVE, DRIVER_MOVE);
        fixture.writeRow(row, ACKNOWLEDGED);
        checker = new RestoreChecker(fixture.record);
        fixture.writeRow(row, ACKNOWLEDGED);
        checker.recordBackupEnd();
        fixture.writeRow(row, ACKNOWLEDGED);
    }

    @Test
    void acceptsTablesWithOrWithoutWriteDuringBackup() {
        checker.checkBaseTable(createScan(0, 1));
        checker.checkBaseTable(createScan(0, 1, 2));
        checker.checkView(ShipmentView.BY_DRIVER, createScan(0, 1, 2));
        assertThat(checker.getViolations().countsByKind()).isEmpty();
    }

    @Test
    void reportsLostUpdateAndLostRow() {
        checker.checkBaseTable(createScan(0));
        checker.checkBaseTable(_ -> {});
        assertThat(checker.getViolations().countsByKind()).isEqualTo(Map.of(ViolationKind.LOST_WRITE, 2L));
    }

    @Test
    void reportsWriteThatWasNotSentBeforeBackupEnded() {
        checker.checkBaseTable(List.of(fixture.createRow(row, 0, 1, 2, 3), fixture.createRow(row + 1, 0))::forEach);
        assertThat(checker.getViolations().countsByKind())
                .containsOnlyKeys(ViolationKind.UNWRITTEN_VALUE, ViolationKind.EXTRA_ROW);
    }

    @Test
    void reportsViewWithOtherVersionOrWithoutRow() {
        checker.checkBaseTable(createScan(0, 1));
        checker.checkView(ShipmentView.BY_DRIVER, createScan(0, 1, 2));
        checker.checkView(ShipmentView.BY_DEPOT, _ -> {});
        assertThat(checker.getViolations().countsByKind()).isEqualTo(Map.of(ViolationKind.VIEW_DIFFERS_FROM_BASE, 2L));
    }

    private RestoreChecker.TableScan createScan(int... appliedVersions) {
        return List.of(fixture.createRow(row, appliedVersions))::forEach;
    }
}
