package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.repair.PartialRowAudit;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.simulation.model.Cargo;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.read.GroupReader;
import io.rangeview.table.read.RowReader;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.snapshot.RangeScan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Inspects the stored aggregate views of {@link Cargo}, bypassing the nodes. */
public final class StoredTotals {
    private StoredTotals() {}

    /** Fails if the partial rows of a replica break invariant I21. Returns false if it has no rows that match their digests. */
    public static boolean checkPartialRows(Store baseStore, RangeKeyspace keyspace) {
        Optional<RangeScan> openedScan = RangeScan.open(baseStore, keyspace);
        if (openedScan.isEmpty()) {
            return false;
        }
        try (RangeScan scan = openedScan.get()) {
            List<Integer> tableIds = new ArrayList<>();
            for (Table view : Cargo.listViews(scan.getState().getSchema().getSchema())) {
                tableIds.add(view.view().baseTableId());
                tableIds.add(InternalTables.getPartialTableId(view.id()));
            }
            PartialRowAudit audit = new PartialRowAudit(scan.getState());
            scan.limitToTables(tableIds).scanChunk(Integer.MAX_VALUE, (key, _, row, loader) -> {
                if (row.isLive()) {
                    audit.addRow(key, row, loader);
                }
            });
            assertThat(audit.listWrongViewIds())
                    .as(
                            "views with wrong partial rows in range %d at index %d",
                            keyspace.range(), scan.getState().getPosition().index())
                    .isEmpty();
            return true;
        } catch (DriftException _) {
            return false;
        }
    }

    /** Fails unless every replica of each view has the totals of the base rows at {@code nowSeconds}. The cluster must take no writes. */
    public static void checkViews(SimulatedCluster cluster, long nowSeconds) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        Table table = Cargo.findTable(metadata.schema());
        Map<List<Integer>, Cargo.Group> groupsByKey = new HashMap<>();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            Machine holder = StoredRows.findHolders(cluster, metadata, range).getFirst();
            readGroups(holder, metadata, table, range, nowSeconds)
                    .forEach(row -> groupsByKey.merge(List.of(row.depot(), row.status()), row, Cargo.Group::addGroup));
        }
        for (Table view : Cargo.listViews(metadata.schema())) {
            List<Cargo.Group> storedGroups = new ArrayList<>();
            for (int range = 0; range < metadata.ranges().size(); range++) {
                List<List<Cargo.Group>> replicaGroups = new ArrayList<>();
                for (Machine holder : StoredRows.findHolders(cluster, metadata, view, range)) {
                    replicaGroups.add(readGroups(holder, metadata, view, range, nowSeconds));
                }
                assertThat(replicaGroups).containsOnly(replicaGroups.getFirst());
                storedGroups.addAll(replicaGroups.getFirst());
            }
            assertThat(storedGroups)
                    .as("groups of %s at second %d", view.name(), nowSeconds)
                    .containsExactlyInAnyOrderElementsOf(groupsByKey.values().stream()
                            .filter(group -> Cargo.includesStatus(view, group.status()))
                            .toList());
        }
    }

    private static List<Cargo.Group> readGroups(
            Machine machine, ClusterMetadata metadata, Table table, int range, long nowSeconds) {
        StoreReader store = StoredRows.getVisibleRows(machine, metadata.getLayout(), table);
        List<Cargo.Group> groups = new ArrayList<>();
        for (KeyRange keys = RowKeys.getKeyRange(table.id(), metadata.getLayout(), range); keys != null; ) {
            ReadRequest request = Cargo.createRead(table, 0, keys, false, Integer.MAX_VALUE, true)
                    .withNowSeconds(nowSeconds);
            ReadResult result = table.isView()
                    ? GroupReader.readGroups(store, table, request, List.of())
                    : RowReader.readRows(store, request, List.of());
            groups.addAll(Cargo.decodeGroups(table, result));
            keys = result.remainingKeys();
        }
        return groups;
    }
}
