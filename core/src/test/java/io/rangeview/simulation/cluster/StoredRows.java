package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.model.ModelRead;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.internal.IntentLog;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.read.ReferencedCell;
import io.rangeview.table.read.ReferencingResult;
import io.rangeview.table.read.RowReader;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ViewRow;
import io.rangeview.table.state.RangeState;
import io.rangeview.view.segment.ViewGenerations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Inspects the stores of a cluster that takes no writes, bypassing the nodes. */
public final class StoredRows {
    private static final List<Family> ROW_FAMILIES = List.of(Family.ROWS, Family.LARGE_CELLS);

    private record LoggedEntry(long index, int hash, int hashWithoutSkip) {}

    private StoredRows() {}

    /** Adds every replica's rows to the history as a current read, so that the model judges them (P1, P3). */
    static void addToHistory(SimulatedCluster cluster) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        for (Table table : Shipments.listTables(metadata.schema())) {
            for (int range = 0; range < metadata.ranges().size(); range++) {
                KeyRange keys = RowKeys.getKeyRange(table.id(), metadata.getLayout(), range);
                ReadRequest request = ModelRow.createRequest(table, 0, keys, false, Integer.MAX_VALUE, true);
                for (Machine machine : findHolders(cluster, metadata, table, range)) {
                    cluster.getSimulator().runFor(Duration.ofNanos(1_000));
                    long nowNanos = cluster.getSimulator().getNowNanos();
                    ReadResult result = readRows(
                            getVisibleRows(machine, metadata.getLayout(), table),
                            metadata.schema(),
                            request,
                            cell -> getBaseValue(cluster, cell));
                    cluster.getHistory(table)
                            .addRead(ModelRead.ofStore(table, request, result, nowNanos, "the disk of " + machine));
                }
            }
        }
    }

    /** Reads from one store, and takes the values of base references from {@code valueFinder}. */
    static ReadResult readRows(
            StoreReader store, Schema schema, ReadRequest request, Function<ReferencedCell, byte[]> valueFinder) {
        ReadResult storedResult = RowReader.readRows(store, request, List.of());
        if (!storedResult.hasBaseReferences()) {
            return storedResult;
        }
        Table baseTable =
                schema.findTable(schema.findTable(request.tableId()).view().baseTableId());
        ReferencingResult result = new ReferencingResult(baseTable, request, storedResult);
        result.getRows().forEach(row -> row.getCells().forEach(cell -> row.setValue(cell, valueFinder.apply(cell))));
        return result.buildResult();
    }

    private static byte[] getBaseValue(SimulatedCluster cluster, ReferencedCell cell) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        int range = metadata.getLayout().getRange(RowKeys.getToken(cell.baseKey()));
        byte[] value =
                cell.findValue(getStore(findHolders(cluster, metadata, range).getFirst(), false));
        if (value == null) {
            throw new AssertionError("a stored view row references a value that base range " + range + " lacks");
        }
        return value;
    }

    /** Fails unless the replicas of each range of each table hold the same bytes, besides garbage that awaits a scrub. */
    public static void checkReplicasAreEqual(SimulatedCluster cluster) {
        checkSliceDigests(cluster);
        checkEntryTimestamps(cluster);
        ClusterMetadata metadata = cluster.getLatestMetadata();
        for (Table table : metadata.schema().tables()) {
            for (int range = 0; range < metadata.ranges().size(); range++) {
                KeyRange keys = RowKeys.getKeyRange(table.id(), metadata.getLayout(), range);
                List<Machine> holders = findHolders(cluster, metadata, table, range);
                List<List<String>> contents = holders.stream()
                        .map(machine -> listRecords(
                                getVisibleRows(machine, metadata.getLayout(), table),
                                keys,
                                findGarbage(machine, metadata.getLayout(), table, keys)))
                        .toList();
                if (contents.stream().distinct().count() > 1) {
                    throw new AssertionError("range " + range + " of " + table.name() + " differs on " + holders + ": "
                            + contents.stream()
                                    .map(records -> findUnshared(records, contents))
                                    .toList());
                }
            }
        }
    }

    /** Fails if a replica, which may have started from a snapshot, lacks or alters a change within the retention. */
    static void checkChangeLogsAreComplete(SimulatedCluster cluster) {
        if (!cluster.getShape().options().changeLogRetention().equals(NodeOptions.DEFAULT.changeLogRetention())) {
            return;
        }
        ClusterMetadata metadata = cluster.getLatestMetadata();
        long remainingSkipCount = cluster.getEventCounts().getOrDefault("write_skip", 0L);
        for (int range = 0; range < metadata.ranges().size(); range++) {
            RangeKeyspace keyspace = new RangeKeyspace(metadata.getLayout(), range);
            List<Machine> holders = findHolders(cluster, metadata, range);
            List<Set<LoggedEntry>> changeLogs = holders.stream()
                    .map(machine -> listRowChanges(new ChangeLog(getStore(machine, false), keyspace)))
                    .toList();
            List<List<LoggedEntry>> unsharedEntries = changeLogs.stream()
                    .map(entries -> entries.stream()
                            .filter(entry -> !changeLogs.stream().allMatch(other -> other.contains(entry)))
                            .toList())
                    .toList();
            // Each injected skip excuses the isMerged flag of one entry in the whole cluster.
            remainingSkipCount -= unsharedEntries.stream()
                    .flatMap(List::stream)
                    .map(LoggedEntry::index)
                    .distinct()
                    .count();
            long variantCount = changeLogs.stream()
                    .map(entries -> entries.stream()
                            .map(entry -> List.of(entry.index(), entry.hashWithoutSkip()))
                            .collect(Collectors.toSet()))
                    .distinct()
                    .count();
            if (remainingSkipCount < 0 || variantCount > 1) {
                throw new AssertionError(
                        "the change logs of range " + range + " differ on " + holders + ": " + unsharedEntries);
            }
        }
    }

    /** Describes a record of a dropped table or of a range that its node does not hold, or returns null. */
    public static @Nullable String findLeftover(SimulatedCluster cluster) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        for (Machine machine : cluster.getMachines()) {
            for (boolean isView : new boolean[] {false, true}) {
                for (Family family : ROW_FAMILIES) {
                    byte[] key = findLeftoverKey(metadata, machine, isView, family);
                    if (key != null) {
                        return machine + " keeps " + family + " of table " + RowKeys.getTableId(key) + " in range "
                                + metadata.getLayout().getRange(RowKeys.getToken(key));
                    }
                }
                if (getStore(machine, isView).getOpenHandleCount() > 0) {
                    return machine + " keeps a snapshot or iterator of its " + (isView ? "view" : "base") + " store";
                }
            }
        }
        return null;
    }

    private static byte @Nullable [] findLeftoverKey(
            ClusterMetadata metadata, Machine machine, boolean isView, Family family) {
        long nodeId = machine.getDisk().getNodeId();
        BitSet heldRanges = isView ? metadata.findViewRanges(nodeId) : metadata.findHeldRanges(nodeId);
        try (StoreIterator iterator =
                getStore(machine, isView).openIterator(family, new byte[0], new byte[] {-1}, false, true)) {
            while (iterator.next()) {
                byte[] key = iterator.getKey();
                int range = metadata.getLayout().getRange(RowKeys.getToken(key));
                if (!InternalTables.isStored(RowKeys.getTableId(key), metadata.schema()) || !heldRanges.get(range)) {
                    return key;
                }
            }
        }
        return null;
    }

    /**
     * Describes each entry that changed rows. Replicas batch differently, so records overlap where an incremental
     * snapshot starts; only copies of an entry that are equal count as one.
     */
    private static Set<LoggedEntry> listRowChanges(ChangeLog changeLog) {
        Set<LoggedEntry> changes = new LinkedHashSet<>();
        try (StoreIterator records = changeLog.openIterator(0, false)) {
            while (records.next()) {
                ChangeLogRecord record = ChangeLogRecord.decode(records.getValue());
                for (long index = record.firstIndex(); index <= record.getLastIndex(); index++) {
                    EntryChanges entry = record.getEntry(index);
                    if (!entry.rowChanges().isEmpty()) {
                        changes.add(new LoggedEntry(
                                index,
                                Arrays.hashCode(entry.toBytes()),
                                Arrays.hashCode(hideHarmlessSkip(entry).toBytes())));
                    }
                }
            }
        }
        return changes;
    }

    /** An injected skip of an intent that changes no row is no drift. It leaves only another {@code isMerged}. */
    private static EntryChanges hideHarmlessSkip(EntryChanges entry) {
        return new EntryChanges(
                entry.chain(),
                entry.outcome(),
                entry.rowChanges(),
                entry.recentWrite(),
                entry.attemptMark(),
                entry.blocksResends(),
                entry.batchDecision(),
                entry.omitsEdit(),
                entry.isMerged()
                        || entry.rowChanges().stream().allMatch(change -> IntentLog.isIntentKey(change.rowKey())),
                entry.intentChanges());
    }

    public static List<Machine> findHolders(SimulatedCluster cluster, ClusterMetadata metadata, int range) {
        return findMachines(cluster, metadata.getReplicas(range));
    }

    static List<Machine> findHolders(SimulatedCluster cluster, ClusterMetadata metadata, Table table, int range) {
        return findMachines(cluster, table.isView() ? metadata.getViewReplicas(range) : metadata.getReplicas(range));
    }

    private static List<Machine> findMachines(SimulatedCluster cluster, List<Long> nodeIds) {
        return cluster.getMachines().stream()
                .filter(machine -> nodeIds.contains(machine.getDisk().getNodeId()))
                .toList();
    }

    private static List<String> findUnshared(List<String> records, List<List<String>> contents) {
        return records.stream()
                .filter(record -> !contents.stream().allMatch(content -> content.contains(record)))
                .limit(3)
                .toList();
    }

    private static List<String> listRecords(StoreReader store, KeyRange keys, Set<String> garbage) {
        List<String> records = new ArrayList<>();
        for (Family family : ROW_FAMILIES) {
            try (StoreIterator iterator = store.openIterator(family, keys.start(), keys.end(), false, true)) {
                while (iterator.next()) {
                    String name = describeKey(family, iterator.getKey());
                    if (!garbage.contains(name)) {
                        records.add(name + " with value hash " + Arrays.hashCode(iterator.getValue()));
                    }
                }
            }
        }
        return records;
    }

    /** Describes a hidden view row or an unreferenced large cell that a cleared segment has left, or returns null. */
    public static @Nullable String findGarbage(SimulatedCluster cluster) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        for (Machine machine : cluster.getMachines()) {
            for (Table view : metadata.schema().getViews()) {
                KeyRange keys = KeyRange.ofPrefix(Values.encodeInt(view.id()));
                Set<String> garbage = findGarbage(machine, metadata.getLayout(), view, keys);
                if (!garbage.isEmpty()) {
                    return machine + " keeps " + garbage.iterator().next() + " in " + view.name();
                }
            }
        }
        return null;
    }

    /** Only a view with a cleared segment may have garbage, so the result is empty for other tables. */
    private static Set<String> findGarbage(Machine machine, RangeLayout layout, Table table, KeyRange keys) {
        Set<String> garbage = new TreeSet<>();
        Store store = getStore(machine, true);
        if (!table.isView()
                || ViewGenerations.loadGenerations(store, layout, table.id()).isEmpty()) {
            return garbage;
        }
        for (Family family : ROW_FAMILIES) {
            try (StoreIterator records = store.openIterator(family, keys.start(), keys.end(), false, true)) {
                while (records.next()) {
                    garbage.add(describeKey(family, records.getKey()));
                }
            }
        }
        try (StoreIterator rows = RowStorage.scanRows(getVisibleRows(machine, layout, table), keys)) {
            while (rows.next()) {
                garbage.remove(describeKey(Family.ROWS, rows.getKey()));
                for (Cell cell : ViewRow.listLargeCells(rows.getValue())) {
                    byte[] cellKey = LargeCells.encodeKey(rows.getKey(), cell.columnId());
                    garbage.remove(describeKey(Family.LARGE_CELLS, cellKey));
                }
            }
        }
        return garbage;
    }

    private static String describeKey(Family family, byte[] key) {
        return family + " " + HexFormat.of().formatHex(key);
    }

    /** Returns the machine's rows of {@code table}; those of a view as its stored generations show them. */
    static StoreReader getVisibleRows(Machine machine, RangeLayout layout, Table table) {
        Store store = getStore(machine, table.isView());
        return table.isView()
                ? ViewGenerations.loadGenerations(store, layout, table.id()).skipHiddenRows(store)
                : store;
    }

    public static SimulatedStore getStore(Machine machine, boolean isView) {
        return isView ? machine.getDisk().getViewStore() : machine.getDisk().getBaseStore();
    }

    private static void checkSliceDigests(SimulatedCluster cluster) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            for (Machine holder : findHolders(cluster, metadata, range)) {
                SliceDigestChecker.checkSlices(holder, new RangeKeyspace(metadata.getLayout(), range));
            }
        }
    }

    private static void checkEntryTimestamps(SimulatedCluster cluster) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            Map<Long, Long> microsByIndex = new HashMap<>();
            for (Machine holder : findHolders(cluster, metadata, range)) {
                RangeState state =
                        RangeState.load(getStore(holder, false), new RangeKeyspace(metadata.getLayout(), range));
                if (state == null) {
                    continue;
                }
                long micros = state.getEntryTimestampMicros();
                Long otherMicros = microsByIndex.putIfAbsent(state.getPosition().index(), micros);
                if (otherMicros != null && otherMicros != micros) {
                    throw new AssertionError("range " + range + " has the entry timestamp " + micros + " on " + holder
                            + ", and " + otherMicros + " on another replica at the same index");
                }
            }
        }
    }
}
