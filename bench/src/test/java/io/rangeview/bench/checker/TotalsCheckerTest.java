package io.rangeview.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.bench.checker.TotalsChecker.DepotTotals;
import io.rangeview.bench.history.Operation;
import io.rangeview.bench.history.RecordFixture;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteOutcome;
import io.rangeview.bench.workload.CheckedReader;
import java.util.List;
import org.junit.jupiter.api.Test;

class TotalsCheckerTest {
    private final RecordFixture fixture = new RecordFixture();
    private final int row = fixture.insertRowFollowedBy(Operation.DEPOT_MOVE);
    private final DepotTotals oldTotals = createTotals(0);
    private final DepotTotals newTotals = createTotals(1);

    @Test
    void requiresMovedRowInExactlyOneDepot() {
        fixture.advanceTime(CheckedReader.MAX_VIEW_STALENESS);
        fixture.writeRow(row, WriteOutcome.ACKNOWLEDGED);

        assertThat(findViolations(oldTotals)).isEmpty();
        assertThat(findViolations(newTotals)).isEmpty();
        assertThat(findViolations(oldTotals, newTotals))
                .singleElement()
                .asString()
                .startsWith("the page has 2");
        assertThat(findViolations()).singleElement().asString().startsWith("the page has 0");
    }

    @Test
    void reportsStaleDepotAndWrongSum() {
        fixture.writeRow(row, WriteOutcome.ACKNOWLEDGED);
        fixture.advanceTime(CheckedReader.MAX_VIEW_STALENESS);

        assertThat(findViolations(newTotals)).isEmpty();
        assertThat(findViolations(oldTotals)).hasSize(2);
        assertThat(findViolations(new DepotTotals(newTotals.depot(), 1, newTotals.grams() + 1)))
                .hasSize(2);
    }

    @Test
    void reportsEmptyGroup() {
        assertThat(findViolations(new DepotTotals(oldTotals.depot(), 0, 0))).hasSize(1);
    }

    private List<String> findViolations(DepotTotals... page) {
        return new TotalsChecker(fixture.record, fixture.getViewCutoffNanos()).findViolations(List.of(page));
    }

    private DepotTotals createTotals(int version) {
        return new DepotTotals(
                fixture.model.getKey(ShipmentView.BY_DEPOT, row, version),
                1,
                fixture.model.createValue(ShipmentColumn.WEIGHT_GRAMS, row, 0).getInt(0));
    }
}
