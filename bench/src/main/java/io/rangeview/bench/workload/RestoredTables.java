package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.bench.checker.RestoreChecker;
import io.rangeview.bench.history.ClientShare;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadOptions;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Scans the workload's tables in a cluster into which a backup was restored. */
public final class RestoredTables {
    private RestoredTables() {}

    /** Passes the base table and {@code views} to {@code checker}, and returns their row counts by name. */
    public static SortedMap<String, Integer> checkTables(
            ConnectionOptions connection, WorkloadOptions options, RestoreChecker checker, List<ShipmentView> views) {
        var schema = new ShipmentSchema(options.keyspace(), options.profile());
        try (CqlSession session = DriverSessions.openSession(connection, schema.keyspace())) {
            var client = new ShipmentClient(session, schema, new ShipmentModel(options));
            SortedMap<String, Integer> rowCountsByTable = new TreeMap<>();
            var baseScanner = new TableScanner(client, schema, null, ClientShare.ALL);
            rowCountsByTable.put(Workload.BASE_TABLE_NAME, checker.checkBaseTable(baseScanner::scanRows));
            for (ShipmentView view : views) {
                var scanner = new TableScanner(client, schema, view, ClientShare.ALL);
                rowCountsByTable.put(view.getTableName(), checker.checkView(view, scanner::scanRows));
            }
            return rowCountsByTable;
        }
    }
}
