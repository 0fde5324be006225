package io.rangeview.query.system;

import io.rangeview.query.api.VirtualTable;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The table {@code system_views.view_status}: one row for each view, the same on every node. */
public final class ViewStatusTable implements VirtualTable {
    private final ViewStatusSource source;
    private final Table table = new SystemTableBuilder("system_views", "view_status")
            .addPartitionKey("text", "keyspace_name")
            .addClustering("text", "view_name")
            .addRegular("text", "state")
            .addRegular("int", "replicas", "complete_replicas", "fresh_replicas")
            .addRegular("bigint", "max_lag_millis")
            .buildDefinition();

    public ViewStatusTable(ViewStatusSource source) {
        this.source = source;
    }

    @Override
    public Table getTable() {
        return table;
    }

    @Override
    public CompletableFuture<List<Map<String, byte[]>>> fetchRows(Map<String, byte[]> equalities) {
        return source.refreshViews()
                .thenApply(_ -> source.listViews().stream()
                        .map(ViewStatusTable::encodeRow)
                        .toList());
    }

    private static Map<String, byte[]> encodeRow(ViewStatusSource.ViewStatus view) {
        return new SystemRow()
                .putText("keyspace_name", view.keyspace())
                .putText("view_name", view.name())
                .putText("state", view.state())
                .putInt("replicas", view.replicaCount())
                .putInt("complete_replicas", view.completeReplicaCount())
                .putInt("fresh_replicas", view.freshReplicaCount())
                .putBytes("max_lag_millis", Values.encodeBigint(view.maxLagMillis()))
                .getValues();
    }
}
