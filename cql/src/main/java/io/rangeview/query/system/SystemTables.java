package io.rangeview.query.system;

import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.trace.TraceStore;
import io.rangeview.query.api.VirtualTable;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** The keyspaces {@code system}, {@code system_schema} and {@code system_virtual_schema}, as Cassandra 4 has them. */
public final class SystemTables {
    public static final String CQL_VERSION = "3.4.5";

    /** The Cassandra version whose tables these imitate. Drivers choose their queries by it. */
    static final String RELEASE_VERSION = "4.0.0";

    private SystemTables() {}

    /** @param bindAddress stands in for the local node's address until the node is a member */
    public static List<VirtualTable> createTables(
            Database database,
            InetSocketAddress bindAddress,
            List<VirtualTable> extraTables,
            boolean isLeaderRoutingEnabled) {
        List<VirtualTable> tables = new ArrayList<>(new NodeTables(database, bindAddress).createTables());
        tables.addAll(
                new SchemaTables(database, isLeaderRoutingEnabled ? 1 : ReplicaLayout.VIEW_SLOT_COUNT).createTables());
        TraceStore traces = database.findTraceStore();
        if (traces != null) {
            tables.addAll(new TraceTables(database, traces).createTables());
        }
        tables.add(IndexInfoTable.createTable(database));
        tables.addAll(extraTables);
        tables.addAll(VirtualSchemaTables.createTables(database, tables));
        return List.copyOf(tables);
    }
}
