package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rangeview.bench.checker.FinalCheckResult;
import io.rangeview.bench.checker.ScanChecker;
import io.rangeview.bench.checker.ViolationCollector;
import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.ShipmentView;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Compares the base table and every built view with the record, once, after the traffic has stopped. */
final class FinalCheck {
    private final ShipmentClient client;
    private final ShipmentSchema schema;
    private final RunState state;
    private final ViolationCollector violations;
    private final SortedMap<String, Long> rowCountsByTable = new TreeMap<>();

    FinalCheck(ShipmentClient client, ShipmentSchema schema, RunState state) {
        this.client = client;
        this.schema = schema;
        this.state = state;
        this.violations = new ViolationCollector(state.getViolations());
    }

    FinalCheckResult compareTables(long lastWriteNanos, @Nullable TotalsReader totalsReader) {
        long startNanos = System.nanoTime();
        ScanChecker base = checkTable(null);
        state.getHistoryWriter().recordScanEnd();
        for (ShipmentView view : ShipmentView.values()) {
            if (state.isViewBuilt(view)) {
                Retries.sleepFor(CheckedReader.MAX_VIEW_STALENESS.minusNanos(System.nanoTime() - lastWriteNanos));
                checkTable(view).compareWithBase(base, this::readBaseRow);
                state.getHistoryWriter().recordScanEnd();
            }
        }
        if (totalsReader != null) {
            rowCountsByTable.put(Workload.TOTALS_VIEW_NAME, totalsReader.checkFinalTotals(violations));
        }
        double elapsedSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1e3;
        return new FinalCheckResult(elapsedSeconds, rowCountsByTable, violations.getViolations());
    }

    private ScanChecker checkTable(@Nullable ShipmentView view) {
        ScanChecker checker = new ScanChecker(state.getRecord(), violations, view);
        state.getHistoryWriter().recordScanBegin(view);
        new TableScanner(client, schema, view, state.getRecord().getShare()).scanRows(row -> {
            state.getHistoryWriter().recordScanRow(row);
            checker.checkRow(row);
        });
        checker.checkAbsentRows();
        rowCountsByTable.put(ShipmentView.getTableNameOrBase(view), checker.getRowCount());
        return checker;
    }

    private @Nullable ObservedRow readBaseRow(int row) {
        ResultSet result = Retries.callWithRetries(
                "read a base row", () -> client.getSession().execute(client.bindBaseRowRead(row)));
        Row baseRow = result.one();
        ObservedRow observed = baseRow == null ? null : ObservedRow.fromDriverRow(baseRow);
        state.getHistoryWriter().recordScanReread(row, observed);
        return observed;
    }
}
