package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.read.IndexCandidates;
import io.rangeview.coordinator.read.IndexLookup;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.IndexKeys;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewBuckets;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.ModelWrite;
import io.rangeview.simulation.model.Parcels;
import io.rangeview.simulation.model.Request;
import io.rangeview.simulation.model.TermHistory;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.IndexFunction;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ValueLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The workload on the {@link Parcels}: writes of indexed columns, new indexes, and lookups in small batches. The candidates of a lookup must be
 * exactly rows that can have had its term meanwhile (I19), which is stricter than a query, where the base rows would hide an extra entry.
 */
final class IndexClients {
    private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** This row's set sometimes has too many elements for entries of their own, so it may be a candidate for any term. */
    private static final int OVERFLOW_ROW_NUMBER = 0;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final SplittableRandom random;
    private final TermHistory history = new TermHistory();
    private final boolean mayLoseWrites;
    private boolean isStopped;

    IndexClients(SimulatedCluster cluster, Clients clients, boolean mayLoseWrites) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.random = simulator.getRandom().split();
        this.mayLoseWrites = mayLoseWrites;
    }

    void start() {
        simulator.schedule(random.nextLong(2 * MEAN_INTERVAL_NANOS), () -> {
            if (!isStopped) {
                for (int count = random.nextInt(20) == 0 ? 8 : 1; count > 0; count--) {
                    sendRequest(cluster.drawMachine());
                }
                start();
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    /** Fails unless each index stores exactly the terms of the stored base rows. The cluster must take no writes. */
    void checkStoredIndexes() {
        Schema schema = cluster.getLatestMetadata().schema();
        Table table = Parcels.findTable(schema);
        for (Table index : schema.listIndexesOf(table.id())) {
            Column column = index.getIndex().getColumn(table);
            Set<String> expectedKeys = new TreeSet<>();
            visitStoredRows(table, (store, rows) -> {
                Cell cell = Cell.find(BaseRow.decodeLiveCells(rows.getValue()).cells(), column.id());
                if (cell != null) {
                    listTermHashes(
                                    column,
                                    ValueLoader.forStoredRow(store, rows.getKey())
                                            .loadValue(cell))
                            .forEach(termHash -> expectedKeys.add(
                                    HexFormat.of().formatHex(new IndexKeys(index).encodeKey(termHash, rows.getKey()))));
                }
            });
            Set<String> storedKeys = new TreeSet<>();
            visitStoredRows(
                    index,
                    (_, entries) -> storedKeys.add(HexFormat.of()
                            .formatHex(
                                    index.view().bucketCount() == 1
                                            ? entries.getKey()
                                            : ViewBuckets.toPlainKey(entries.getKey()))));
            if (!storedKeys.equals(expectedKeys)) {
                throw new AssertionError(index.name() + " stores " + storedKeys + ", expected " + expectedKeys);
            }
        }
    }

    private void visitStoredRows(Table table, BiConsumer<StoreReader, StoreIterator> visitor) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            StoreReader store = StoredRows.getVisibleRows(
                    StoredRows.findHolders(cluster, metadata, table, range).getFirst(), metadata.getLayout(), table);
            try (StoreIterator rows =
                    RowStorage.scanRows(store, RowKeys.getKeyRange(table.id(), metadata.getLayout(), range))) {
                while (rows.next()) {
                    visitor.accept(store, rows);
                }
            }
        }
    }

    private static List<Long> listTermHashes(Column column, byte[] value) {
        List<byte[]> terms = column.type() instanceof CollectionType type ? type.decodeElements(value) : List.of(value);
        return terms.size() > IndexFunction.MAX_TERMS_PER_ROW
                ? LongStream.range(0, IndexKeys.GROUP_COUNT).boxed().toList()
                : terms.stream().map(IndexClients::hashTerm).toList();
    }

    private void sendRequest(Machine machine) {
        Schema schema = machine.getMetadata().schema();
        if (!clients.canSend(machine) || Parcels.findTable(schema) == null) {
            return;
        }
        Column column = random.nextBoolean() ? Parcels.LABELS : cluster.drawElement(Parcels.INDEXED_COLUMNS);
        int choice = random.nextInt(500);
        if (choice == 0) {
            int bucketCount = random.nextInt(1, 4);
            new Operator(cluster)
                    .changeSchema(
                            latest -> Parcels.replaceIndex(latest, column, bucketCount),
                            _ -> cluster.countEvent("created_index"));
        } else if (choice < 150) {
            sendLookup(
                    machine,
                    schema,
                    cluster.drawElement(
                            schema.listIndexesOf(Parcels.findTable(schema).id())));
        } else {
            sendWrite(machine, schema, random.nextInt(random.nextInt(Parcels.ROW_COUNT) + 1), column);
        }
    }

    private void sendWrite(Machine machine, Schema schema, int rowNumber, Column column) {
        Request request = new Request(simulator.getNowNanos());
        int tableId = Parcels.findTable(schema).id();
        PartitionWrite write = new PartitionWrite(
                tableId,
                schema.version(),
                Parcels.encodePartitionKey(rowNumber),
                List.of(drawOperation(rowNumber, column, request)),
                WriteTimestamp.NONE,
                true);
        clients.send(
                machine,
                tableId,
                "write of parcel " + rowNumber,
                database -> database.write(write),
                _ -> request.complete(ModelWrite.Outcome.APPLIED, simulator.getNowNanos()),
                failure -> {
                    if (failure.getKind() != RequestException.Kind.TIMEOUT) {
                        request.complete(ModelWrite.Outcome.NOT_APPLIED, simulator.getNowNanos());
                    }
                    return false;
                });
    }

    /** Also adds the operation's changes to the history. */
    private RowOperation drawOperation(int rowNumber, Column column, Request request) {
        List<byte[]> clustering = Parcels.encodeClustering(rowNumber, column);
        if (!column.isStatic() && random.nextInt(15) == 0) {
            recordAssignment(rowNumber, Parcels.CARRIER, List.of(), request);
            recordAssignment(rowNumber, Parcels.LABELS, List.of(), request);
            return new RowOperation.DeleteRow(clustering);
        }
        if (!column.type().isMultiCell()) {
            List<Integer> terms = random.nextInt(8) == 0 ? List.of() : List.of(random.nextInt(Parcels.TERM_COUNT));
            recordAssignment(rowNumber, column, terms, request);
            return createAssignment(clustering, column, terms.isEmpty() ? null : Values.encodeInt(terms.getFirst()));
        }
        List<Integer> terms = (rowNumber == OVERFLOW_ROW_NUMBER && random.nextInt(30) == 0
                        ? IntStream.rangeClosed(0, IndexFunction.MAX_TERMS_PER_ROW)
                        : random.ints(3, 0, Parcels.TERM_COUNT).sorted().distinct())
                .boxed()
                .toList();
        byte[] elements =
                Values.encodeElements(terms.stream().map(Values::encodeInt).toList());
        if (random.nextInt(4) == 0) {
            recordAssignment(rowNumber, column, terms, request);
            return createAssignment(clustering, column, elements);
        }
        boolean isAddition = random.nextBoolean();
        terms.stream()
                .filter(term -> term < Parcels.TERM_COUNT)
                .forEach(term -> history.addChange(rowNumber, column, term, isAddition, request));
        ElementUpdate update = new ElementUpdate(
                column.id(), isAddition ? ElementUpdate.Kind.ADD : ElementUpdate.Kind.REMOVE, null, elements);
        return new RowOperation.Upsert(clustering, false, List.of(), List.of(update), 0);
    }

    private void recordAssignment(int rowNumber, Column column, List<Integer> terms, Request request) {
        for (int term = 0; term < Parcels.TERM_COUNT; term++) {
            history.addChange(rowNumber, column, term, terms.contains(term), request);
        }
    }

    private void sendLookup(Machine machine, Schema schema, Table index) {
        Table table = Parcels.findTable(schema);
        int term = random.nextInt(Parcels.TERM_COUNT);
        int entryLimit = random.nextBoolean() ? 8 : Parcels.ROW_COUNT + 1;
        List<IndexLookup.Restriction> restrictions =
                List.of(new IndexLookup.Restriction(index, List.of(hashTerm(Values.encodeInt(term)))));
        KeyRange keys = RowKeys.getTokenKeyRange(table.id(), Long.MIN_VALUE, Long.MAX_VALUE);
        long startNanos = simulator.getNowNanos();
        clients.send(
                machine,
                index.id(),
                "lookup in " + index.name(),
                database -> collectCandidates(
                        new IndexLookup(table, schema.version(), restrictions, database::read),
                        keys,
                        entryLimit,
                        new ArrayList<>()),
                candidates -> {
                    if (!mayLoseWrites && !cluster.wasDamagedSince(startNanos)) {
                        checkCandidates(table, index, term, candidates, startNanos);
                    }
                },
                failure -> clients.isCausedByDrop(failure, index));
    }

    private static CompletableFuture<List<IndexCandidates>> collectCandidates(
            IndexLookup lookup, KeyRange keys, int entryLimit, List<IndexCandidates> batches) {
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(batches)
                : lookup.findCandidates(keys, entryLimit, 2 * entryLimit).thenCompose(batch -> {
                    batches.add(batch);
                    return collectCandidates(lookup, keys.withStart(batch.endKey()), entryLimit, batches);
                });
    }

    private void checkCandidates(Table table, Table index, int term, List<IndexCandidates> batches, long startNanos) {
        List<byte[]> candidates =
                batches.stream().flatMap(batch -> batch.keyPrefixes().stream()).toList();
        long partitionCount =
                candidates.stream().mapToLong(RowKeys::getToken).distinct().count();
        long snapshotCount = batches.stream()
                .mapToLong(batch -> batch.keyPrefixes().stream()
                        .mapToLong(RowKeys::getToken)
                        .distinct()
                        .count())
                .sum();
        if (snapshotCount != partitionCount) {
            throw new AssertionError("a lookup in " + index.name() + " has split a partition between two batches");
        }
        cluster.countEvent("index_lookup");
        Column column = index.getIndex().getColumn(table);
        for (int rowNumber = 0; rowNumber < Parcels.ROW_COUNT; rowNumber++) {
            byte[] key = RowKeys.encodeRowKey(
                    table, Parcels.encodePartitionKey(rowNumber), Parcels.encodeClustering(rowNumber, column));
            long matchCount = candidates.stream()
                    .filter(candidate -> Arrays.equals(candidate, key))
                    .count();
            if (matchCount == 0
                    && batches.stream()
                            .anyMatch(batch -> batch.scannedKeys() != null
                                    && batch.scannedKeys().contains(key))) {
                continue;
            }
            boolean mayOverflow = matchCount == 1
                    && rowNumber == OVERFLOW_ROW_NUMBER
                    && column.type().isMultiCell();
            if (matchCount > 1
                    || !(mayOverflow || history.isPossible(rowNumber, column, term, matchCount == 1, startNanos))) {
                throw new AssertionError("a lookup of " + term + " in " + index.name() + " that began at "
                        + startNanos / 1e9 + " s has row " + rowNumber + " " + matchCount + " times");
            }
        }
    }

    private static RowOperation createAssignment(List<byte[]> clustering, Column column, byte[] value) {
        return new RowOperation.Upsert(clustering, false, List.of(new RowOperation.Assignment(column.id(), value)));
    }

    private static long hashTerm(byte[] term) {
        return IndexKeys.hashTerm(List.of(ScalarType.INT), List.of(term));
    }
}
