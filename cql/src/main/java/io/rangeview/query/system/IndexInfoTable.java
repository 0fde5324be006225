package io.rangeview.query.system;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.schema.Table;
import java.util.Comparator;
import java.util.List;

/** The table {@code system."IndexInfo"}, which tools poll until an index is built. As in Cassandra, its {@code table_name} is the keyspace. */
final class IndexInfoTable {
    private IndexInfoTable() {}

    static VirtualTable createTable(Database database) {
        return new SystemTableBuilder("system", "IndexInfo")
                .addPartitionKey("text", "table_name")
                .addClustering("text", "index_name")
                .addRegular("blob", "value")
                .enableRefresh(database)
                .buildTable(() -> describeBuiltIndexes(database.getMetadata()));
    }

    private static List<SystemRow> describeBuiltIndexes(ClusterMetadata metadata) {
        return metadata.schema().getViews().stream()
                .filter(view -> view.isIndex() && !metadata.hasUnfinishedBuild(view.id()))
                .sorted(Comparator.comparing(Table::keyspace)
                        .thenComparing(index -> index.getIndex().name()))
                .map(index -> new SystemRow()
                        .putText("table_name", index.keyspace())
                        .putText("index_name", index.getIndex().name()))
                .toList();
    }
}
