package io.rangeview.bench.checker;

import static io.rangeview.bench.history.Operation.DELETE;
import static io.rangeview.bench.history.Operation.DRIVER_MOVE;
import static io.rangeview.bench.history.Operation.STATUS_UPDATE;
import static io.rangeview.bench.history.WriteOutcome.ACKNOWLEDGED;
import static io.rangeview.bench.history.WriteOutcome.REFUSED;
import static io.rangeview.bench.history.WriteOutcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.Operation;
import io.rangeview.bench.history.RecordFixture;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteOutcome;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanCheckerTest {
    private final RecordFixture fixture = new RecordFixture();

    @Test
    void acceptsExactTables() {
        int movedRow = insertAndWrite(DRIVER_MOVE, ACKNOWLEDGED);
        int refusedRow = insertAndWrite(STATUS_UPDATE, REFUSED);
        insertAndWrite(DELETE, ACKNOWLEDGED);
        ObservedRow[] rows = {fixture.createRow(movedRow, 0, 1), fixture.createRow(refusedRow, 0)};

        scanTable(null, rows);
        scanTable(ShipmentView.BY_DRIVER, rows);
        scanTable(ShipmentView.BY_DEPOT, rows);

        assertThat(fixture.getViolationKinds()).isEmpty();
    }

    @Test
    void reportsLostInsertUpdateAndDelete() {
        fixture.insertRowFollowedBy();
        int updatedRow = insertAndWrite(STATUS_UPDATE, ACKNOWLEDGED);
        int deletedRow = insertAndWrite(DELETE, ACKNOWLEDGED);

        scanTable(null, fixture.createRow(updatedRow, 0), fixture.createRow(deletedRow, 0));

        assertThat(fixture.violations.getViolations().countsByKind())
                .containsOnlyKeys(ViolationKind.LOST_WRITE)
                .containsValue(3L);
    }

    @Test
    void reportsAppliedRefusalOfInsertAndUpdate() {
        int updatedRow = insertAndWrite(STATUS_UPDATE, REFUSED);
        int insertedRow = updatedRow + 1;
        fixture.writeRow(insertedRow, REFUSED);

        scanTable(null, fixture.createRow(updatedRow, 0, 1), fixture.createRow(insertedRow, 0));

        assertThat(fixture.violations.getViolations().countsByKind())
                .containsOnlyKeys(ViolationKind.APPLIED_REFUSAL)
                .containsValue(2L);
    }

    @Test
    void reportsOneWrongBitInManifest() {
        ObservedRow row = fixture.createRow(fixture.insertRowFollowedBy(), 0);
        ByteBuffer manifest = row.getValue(ShipmentColumn.MANIFEST);
        manifest.put(6_399, (byte) (manifest.get(6_399) ^ 1));

        scanTable(ShipmentView.BY_DEPOT, row);

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.UNWRITTEN_VALUE);
    }

    @Test
    void reportsMissingViewRow() {
        fixture.insertRowFollowedBy();

        scanTable(ShipmentView.BY_DEPOT);

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.MISSING_ROW);
    }

    @Test
    void reportsExtraRowsWithAnyId() {
        ByteBuffer[] values = fixture.createRow(0, 0).values();

        scanTable(
                null, new ObservedRow(-5, values), new ObservedRow(12_345, values), new ObservedRow(1L << 40, values));

        assertThat(fixture.violations.getViolations().countsByKind())
                .containsOnlyKeys(ViolationKind.EXTRA_ROW)
                .containsValue(3L);
    }

    @Test
    void reportsRowUnderBothKeysOfUnknownMove() {
        int row = insertAndWrite(DRIVER_MOVE, UNKNOWN);

        scanTable(ShipmentView.BY_DRIVER, fixture.createRow(row, 0), fixture.createRow(row, 0, 1));

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.DUPLICATE_ROW);
    }

    @Test
    void reportsViewThatResolvesUnknownWriteUnlikeBase() {
        int row = insertAndWrite(DRIVER_MOVE, UNKNOWN);
        ObservedRow baseRow = fixture.createRow(row, 0, 1);
        ScanChecker base = scanTable(null, baseRow);

        scanTable(ShipmentView.BY_DRIVER, baseRow).compareWithBase(base, _ -> baseRow);
        assertThat(fixture.getViolationKinds()).isEmpty();

        scanTable(ShipmentView.BY_DRIVER, fixture.createRow(row, 0)).compareWithBase(base, _ -> baseRow);
        scanTable(ShipmentView.BY_DRIVER).compareWithBase(base, _ -> baseRow);
        assertThat(fixture.violations.getViolations().countsByKind())
                .containsOnlyKeys(ViolationKind.VIEW_DIFFERS_FROM_BASE)
                .containsValue(2L);
    }

    @Test
    void acceptsUnknownWriteAppliedAfterBaseScan() {
        int row = insertAndWrite(DRIVER_MOVE, UNKNOWN);
        ScanChecker base = scanTable(null, fixture.createRow(row, 0));
        ObservedRow movedRow = fixture.createRow(row, 0, 1);

        scanTable(ShipmentView.BY_DRIVER, movedRow).compareWithBase(base, _ -> movedRow);

        assertThat(fixture.getViolationKinds()).isEmpty();
    }

    private int insertAndWrite(Operation operation, WriteOutcome outcome) {
        int row = fixture.insertRowFollowedBy(operation);
        fixture.writeRow(row, outcome);
        return row;
    }

    private ScanChecker scanTable(ShipmentView view, ObservedRow... rows) {
        ScanChecker checker = new ScanChecker(fixture.record, fixture.violations, view);
        List.of(rows).forEach(checker::checkRow);
        checker.checkAbsentRows();
        return checker;
    }
}
