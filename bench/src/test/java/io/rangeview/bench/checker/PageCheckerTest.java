package io.rangeview.bench.checker;

import static io.rangeview.bench.history.Operation.DELETE;
import static io.rangeview.bench.history.Operation.DRIVER_MOVE;
import static io.rangeview.bench.history.Operation.NOTES_UPDATE;
import static io.rangeview.bench.history.WriteOutcome.ACKNOWLEDGED;
import static io.rangeview.bench.history.WriteOutcome.REFUSED;
import static io.rangeview.bench.history.WriteOutcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.Operation;
import io.rangeview.bench.history.PageQuery;
import io.rangeview.bench.history.RecordFixture;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteOutcome;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageCheckerTest {
    private static final Duration STALENESS_LIMIT = Duration.ofSeconds(10);

    private final RecordFixture fixture = new RecordFixture();
    private final PageChecker checker =
            new PageChecker(fixture.record, new RowChecker(fixture.violations, ShipmentView.BY_DRIVER, "page read"));

    @Test
    void acceptsEitherKeyUntilTenSecondsAfterMove() {
        int row = insertAndWrite(DRIVER_MOVE, ACKNOWLEDGED);
        fixture.advanceTime(STALENESS_LIMIT.minusNanos(1));

        checkEveryResolutionOfMove(row);

        assertThat(fixture.getViolationKinds()).isEmpty();
    }

    @Test
    void reportsRowUnderOldKeyTenSecondsAfterMove() {
        int row = insertAndWrite(DRIVER_MOVE, ACKNOWLEDGED);
        fixture.advanceTime(STALENESS_LIMIT);

        checkPage(fixture.getDriver(row, 0), fixture.createRow(row, 0));

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.STALE_ROW);
    }

    @Test
    void reportsRowMissingUnderNewKeyTenSecondsAfterMove() {
        int row = insertAndWrite(DRIVER_MOVE, ACKNOWLEDGED);
        fixture.advanceTime(STALENESS_LIMIT);

        checkPage(fixture.getDriver(row, 1));

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.MISSING_ROW);
    }

    @Test
    void reportsOldKeyAlthoughRowWasWrittenRecently() {
        int row = fixture.insertRowFollowedBy(DRIVER_MOVE, DRIVER_MOVE);
        fixture.writeRow(row, ACKNOWLEDGED);
        fixture.advanceTime(STALENESS_LIMIT);
        fixture.writeRow(row, ACKNOWLEDGED);

        checkPage(fixture.getDriver(row, 1), fixture.createRow(row, 0, 1));
        assertThat(fixture.getViolationKinds()).isEmpty();

        checkPage(fixture.getDriver(row, 0), fixture.createRow(row, 0));
        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.STALE_ROW);
    }

    @Test
    void reportsDeletedRow() {
        int row = insertAndWrite(DELETE, ACKNOWLEDGED);
        fixture.advanceTime(STALENESS_LIMIT);

        checkPage(fixture.getDriver(row, 0), fixture.createRow(row, 0));

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.STALE_ROW);
    }

    @Test
    void reportsOverwrittenValue() {
        int row = insertAndWrite(NOTES_UPDATE, ACKNOWLEDGED);
        fixture.advanceTime(STALENESS_LIMIT);

        checkPage(fixture.getDriver(row, 0), fixture.createRow(row, 0));

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.OLD_VALUE);
    }

    @Test
    void reportsMissingColumnAndValueOfUnsentVersion() {
        int row = fixture.insertRowFollowedBy(NOTES_UPDATE);
        ObservedRow withoutRecipient = fixture.createRow(row, 0);
        withoutRecipient.values()[ShipmentColumn.RECIPIENT.ordinal()] = null;

        checkPage(fixture.getDriver(row, 0), withoutRecipient);
        checkPage(fixture.getDriver(row, 0), fixture.createRow(row, 0, 1));

        assertThat(fixture.violations.getViolations().countsByKind())
                .containsOnlyKeys(ViolationKind.UNWRITTEN_VALUE)
                .containsValue(2L);
    }

    @Test
    void reportsRowThatWasNeverInserted() {
        checkPage(fixture.getDriver(5, 0), fixture.createRow(5, 0));

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.EXTRA_ROW);
    }

    @Test
    void reportsRowUnderKeyThatItNeverHad() {
        int row = fixture.insertRowWithDriver(0);
        ObservedRow observed = fixture.createRow(row, 0);
        observed.values()[ShipmentColumn.DRIVER_ID.ordinal()] =
                ByteBuffer.allocate(4).putInt(0, 1);

        checkPage(1, observed);

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.EXTRA_ROW);
    }

    @Test
    void acceptsEitherResolutionOfUnknownMove() {
        int row = insertAndWrite(DRIVER_MOVE, UNKNOWN);
        fixture.advanceTime(Duration.ofHours(1));

        checkEveryResolutionOfMove(row);

        assertThat(fixture.getViolationKinds()).isEmpty();
    }

    @Test
    void acceptsEitherResolutionOfMoveInFlight() {
        int row = fixture.insertRowFollowedBy(DRIVER_MOVE);
        fixture.record.beginWrite(row);
        fixture.advanceTime(STALENESS_LIMIT);

        checkEveryResolutionOfMove(row);

        assertThat(fixture.getViolationKinds()).isEmpty();
    }

    @Test
    void reportsUnknownWriteThatReplacesLaterAcknowledgedWrite() {
        int row = fixture.insertRowFollowedBy(NOTES_UPDATE, NOTES_UPDATE);
        fixture.writeRow(row, UNKNOWN);
        fixture.writeRow(row, ACKNOWLEDGED);
        fixture.advanceTime(STALENESS_LIMIT);

        checkPage(fixture.getDriver(row, 0), fixture.createRow(row, 0, 1));

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.OLD_VALUE);
    }

    @Test
    void reportsAppliedRefusalAtOnce() {
        int row = insertAndWrite(DRIVER_MOVE, REFUSED);

        checkPage(fixture.getDriver(row, 1), fixture.createRow(row, 0, 1));

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.APPLIED_REFUSAL);
    }

    @Test
    void reportsRowRemovedByRefusedDelete() {
        int row = insertAndWrite(DELETE, REFUSED);

        checkPage(fixture.getDriver(row, 0));

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.APPLIED_REFUSAL);
    }

    @Test
    void requiresOnlyRowsThatFullPageCovers() {
        List<ObservedRow> rows = insertPartition(200);

        checker.checkPage(createQuery(rows.get(30)), rows.subList(30, 150), fixture.getViewCutoffNanos());

        assertThat(fixture.getViolationKinds()).isEmpty();
    }

    @Test
    void reportsGapInFullPage() {
        List<ObservedRow> rows = insertPartition(200).subList(0, 121);
        rows.remove(60);

        checkPage(0, rows.toArray(ObservedRow[]::new));

        assertThat(fixture.violations.getViolations().countsByKind())
                .containsOnlyKeys(ViolationKind.MISSING_ROW)
                .containsValue(1L);
    }

    @Test
    void reportsEveryRowAfterShortPage() {
        checkPage(0, insertPartition(200).subList(0, 119).toArray(ObservedRow[]::new));

        assertThat(fixture.violations.getViolations().countsByKind()).containsEntry(ViolationKind.MISSING_ROW, 81L);
    }

    @Test
    void reportsDuplicate() {
        ObservedRow row = insertPartition(1).getFirst();

        checkPage(0, row, row);

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.DUPLICATE_ROW);
    }

    @Test
    void reportsWrongOrderAndRowsThatQueryExcludes() {
        List<ObservedRow> rows = insertPartition(121);

        checkPage(0, rows.get(1), rows.get(0));
        checkPage(1, rows.get(0));
        checker.checkPage(createQuery(rows.get(1)), rows.subList(0, 2), fixture.getViewCutoffNanos());
        checker.checkPage(createQuery(rows.get(0)), rows, fixture.getViewCutoffNanos());

        assertThat(fixture.violations.getViolations().countsByKind())
                .containsOnlyKeys(ViolationKind.MALFORMED_PAGE)
                .containsValue(4L);
    }

    /** Inserts a row, lets the insert become required, and sends one more write. */
    private int insertAndWrite(Operation operation, WriteOutcome outcome) {
        int row = fixture.insertRowFollowedBy(operation);
        fixture.advanceTime(STALENESS_LIMIT);
        fixture.writeRow(row, outcome);
        return row;
    }

    /** Returns the rows of driver 0 in clustering order. */
    private List<ObservedRow> insertPartition(int rowCount) {
        List<ObservedRow> rows = new ArrayList<>();
        while (rows.size() < rowCount) {
            rows.add(fixture.createRow(fixture.insertRowWithDriver(0), 0));
        }
        fixture.advanceTime(STALENESS_LIMIT);
        rows.sort(Comparator.comparingLong(ObservedRow::shipmentId));
        return rows;
    }

    private void checkEveryResolutionOfMove(int row) {
        checkPage(fixture.getDriver(row, 0), fixture.createRow(row, 0));
        checkPage(fixture.getDriver(row, 0));
        checkPage(fixture.getDriver(row, 1), fixture.createRow(row, 0, 1));
        checkPage(fixture.getDriver(row, 1));
    }

    private void checkPage(int driver, ObservedRow... rows) {
        checker.checkPage(
                PageQuery.ofPage(ShipmentView.BY_DRIVER, driver, 0), List.of(rows), fixture.getViewCutoffNanos());
    }

    private static PageQuery createQuery(ObservedRow firstRow) {
        return PageQuery.ofPage(ShipmentView.BY_DRIVER, 0, (int) firstRow.shipmentId());
    }
}
