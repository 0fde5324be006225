package io.rangeview.simulation.cluster;

import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.Cargo;
import io.rangeview.simulation.model.CargoHistory;
import io.rangeview.simulation.subscription.Subscriber;
import io.rangeview.simulation.subscription.ViewKind;
import io.rangeview.table.changelog.RangeKeyspace;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The workload on the aggregate views of {@link Cargo}: inserts that move rows between groups, TTLs of rows and cells, row and range deletes, logged batches, and
 * views and columns that come and go. {@link CargoHistory} checks each page, and {@link StoredTotals} checks invariant I21 on random replicas meanwhile.
 */
final class TotalsClients {
    private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_STALENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(Schema.DEFAULT_MAX_STALENESS_MILLIS);
    private static final int PARTITION_COUNT = 12;
    private static final int DEPOT_COUNT = 4;
    private static final int STATUS_COUNT = 3;
    private static final int MAX_TTL_SECONDS = 6;

    /** The rows of one partition have this many legs between them. In partition 0 each of those is a group, so that a sweep takes several steps. */
    private static final int LEG_SPACING = 300;

    private static final int FILLER_DEPOT = DEPOT_COUNT;

    private static final List<ViewKind> ROW_VIEW_KINDS = List.of(ViewKind.PLAIN, ViewKind.NULLABLE, ViewKind.BUCKETS);

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final Operator operator;
    private final SplittableRandom random;
    private final boolean mayLoseWrites;
    private final CargoHistory history = new CargoHistory();
    private final List<CargoSubscriber> subscribers = new ArrayList<>();
    private boolean isStopped;

    TotalsClients(SimulatedCluster cluster, Clients clients, boolean mayLoseWrites) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.operator = new Operator(cluster);
        this.random = simulator.getRandom().split();
        this.mayLoseWrites = mayLoseWrites;
    }

    static Schema addTables(Schema schema) {
        return Cargo.createOrDropView(Cargo.addTable(schema));
    }

    void start() {
        Machine machine = cluster.drawMachine();
        Schema schema = cluster.getLatestMetadata().schema();
        List<RowOperation> inserts = IntStream.range(0, LEG_SPACING * CargoHistory.ROW_COUNT / PARTITION_COUNT)
                .filter(leg -> leg % LEG_SPACING != 0)
                .mapToObj(leg -> Cargo.createInsert(leg, FILLER_DEPOT, leg, BigInteger.ONE, 0))
                .toList();
        sendWrites(machine, schema, List.of(createWrite(schema, 0, inserts, WriteTimestamp.NONE)), List.of());
        scheduleRequest();
    }

    /** Adds the views of {@link #ROW_VIEW_KINDS}, and for each depot a subscriber to each of them and to two aggregate views. */
    void addSubscribers() {
        ROW_VIEW_KINDS.forEach(kind -> operator.changeSchema(schema -> createOrDropRowView(schema, kind)));
        IntStream.range(0, (ROW_VIEW_KINDS.size() + 2) * DEPOT_COUNT)
                .forEach(index -> subscribers.add(new CargoSubscriber(index % DEPOT_COUNT)));
    }

    private static Schema createOrDropRowView(Schema schema, ViewKind kind) {
        Table view = schema.findTable(Cargo.KEYSPACE, kind.getViewName());
        return view == null
                ? kind.addView(schema)
                : schema.withTables(schema.tables().stream()
                        .filter(table -> !table.equals(view))
                        .toList());
    }

    void stop() {
        isStopped = true;
    }

    /** Compares the stored views with the base rows, now and after the last expiry. */
    void checkStoredViews() {
        long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(
                SimulatedClock.START_WALL_CLOCK_MICROS + simulator.getNowNanos() / 1000);
        StoredTotals.checkViews(cluster, nowSeconds);
        StoredTotals.checkViews(cluster, nowSeconds + TimeUnit.HOURS.toSeconds(2));
    }

    private void scheduleRequest() {
        simulator.schedule(random.nextLong(2 * MEAN_INTERVAL_NANOS), () -> {
            if (!isStopped) {
                for (int count = random.nextInt(20) == 0 ? 8 : 1; count > 0; count--) {
                    sendRequest(cluster.drawMachine());
                }
                scheduleRequest();
            }
        });
    }

    private void sendRequest(Machine machine) {
        Schema schema = machine.getMetadata().schema();
        if (!clients.canSend(machine) || Cargo.listViews(schema).isEmpty()) {
            return;
        }
        if (!subscribers.isEmpty()) {
            continueSubscription(machine, schema, random.nextInt(subscribers.size()));
            if (random.nextInt(400) == 0) {
                ViewKind kind = cluster.drawElement(ROW_VIEW_KINDS);
                operator.changeSchema(oldSchema -> createOrDropRowView(oldSchema, kind));
            }
        }
        int choice = random.nextInt(400);
        if (choice < 3) {
            operator.changeSchema(Cargo::createOrDropView);
        } else if (choice < 4) {
            operator.changeSchema(Cargo::addOrDropColumn);
        } else if (choice < 12) {
            checkPartialRows(machine, schema);
        } else if (choice < 40) {
            int row = drawRow();
            var update = Cargo.createFeeUpdate(getLeg(row), drawTtlSeconds());
            sendWrites(
                    machine,
                    schema,
                    List.of(createWrite(schema, row, List.of(update), WriteTimestamp.NONE)),
                    List.of());
        } else if (choice < 240) {
            changeRows(machine, schema, choice < 80 ? 3 : 1);
        } else {
            readTotals(machine, schema);
        }
    }

    private void checkPartialRows(Machine machine, Schema schema) {
        var layout = machine.getMetadata().getLayout();
        byte[] key = RowKeys.encodePartitionPrefix(Cargo.findTable(schema), getPartitionKey(drawRow()));
        var keyspace = new RangeKeyspace(layout, layout.getRange(RowKeys.getToken(key)));
        if (!cluster.wasDamagedSince(simulator.getNowNanos())
                && StoredTotals.checkPartialRows(machine.getDisk().getBaseStore(), keyspace)) {
            cluster.countEvent("checked_partial_rows");
        }
    }

    private void changeRows(Machine machine, Schema schema, int maxRowCount) {
        List<PartitionWrite> writes = new ArrayList<>();
        List<CargoHistory.Version> versions = new ArrayList<>();
        int firstRow = drawRow();
        for (int offset = 0; offset < maxRowCount; offset++) {
            int row = (firstRow + offset) % CargoHistory.ROW_COUNT;
            RowOperation operation;
            if (random.nextInt(12) == 0) {
                versions.add(history.addDelete(row, simulator.getNowNanos()));
                operation = createDelete(schema, row);
            } else {
                int depot = random.nextInt(DEPOT_COUNT);
                int status = random.nextInt(STATUS_COUNT);
                // Half of the rows never expire, so that most pages must have them.
                int ttlSeconds = row % 2 == 0 ? 0 : drawTtlSeconds();
                versions.add(history.addInsert(row, depot, status, ttlSeconds, simulator.getNowNanos()));
                BigInteger weight = CargoHistory.computeWeight(row, versions.getLast());
                operation = Cargo.createInsert(getLeg(row), depot, status, weight, ttlSeconds);
            }
            WriteTimestamp timestamp = WriteTimestamp.ofExplicit(
                    SimulatedClock.START_WALL_CLOCK_MICROS + versions.getLast().getNumber());
            writes.add(createWrite(schema, row, List.of(operation), timestamp));
        }
        sendWrites(machine, schema, writes, versions);
    }

    private RowOperation createDelete(Schema schema, int row) {
        List<byte[]> clustering = List.of(Values.encodeInt(getLeg(row)));
        return random.nextBoolean()
                ? new RowOperation.DeleteRow(clustering)
                : new RowOperation.DeleteRange(KeyRange.ofPrefix(
                        RowKeys.encodeRowKey(Cargo.findTable(schema), getPartitionKey(row), clustering)));
    }

    private void sendWrites(
            Machine machine, Schema schema, List<PartitionWrite> writes, List<CargoHistory.Version> versions) {
        Table table = Cargo.findTable(schema);
        clients.send(
                machine,
                table.id(),
                "write of cargo",
                database -> database.writeBatch(writes),
                _ -> {
                    cluster.countEvent(writes.size() == 1 ? "cargo_write" : "cargo_batch");
                    versions.forEach(version -> version.markAcknowledged(simulator.getNowNanos()));
                },
                failure -> {
                    if (failure.getKind() != RequestException.Kind.TIMEOUT) {
                        versions.forEach(CargoHistory.Version::markRefused);
                    }
                    return isStalePlan(failure, schema, table);
                });
    }

    /** Reads one partition with one request, or several in a cut. */
    private void readTotals(Machine machine, Schema schema) {
        Table view = cluster.drawElement(Cargo.listViews(schema));
        int depotMask = random.nextBoolean() ? (1 << DEPOT_COUNT) - 1 : random.nextInt(1, 1 << DEPOT_COUNT);
        int selectedMask = random.nextInt(3) == 0 ? Integer.lowestOneBit(depotMask) : depotMask;
        List<KeyRange> keyRanges = IntStream.range(0, DEPOT_COUNT)
                .filter(depot -> (selectedMask >> depot & 1) != 0)
                .mapToObj(depot -> RowKeys.encodeRowKey(view, List.of(Values.encodeInt(depot)), List.of()))
                .sorted(Arrays::compareUnsigned)
                .map(KeyRange::ofPrefix)
                .toList();
        boolean usesCut = keyRanges.size() > 1;
        ReadRequest request = Cargo.createRead(
                view,
                schema.version(),
                keyRanges.getFirst(),
                !usesCut && random.nextBoolean(),
                usesCut ? random.nextInt(1, 5) : Integer.MAX_VALUE,
                random.nextInt(3) == 0);
        long startNanos = simulator.getNowNanos();
        String source = (request.isSerial() ? "serial read of " : "read of ") + view.name() + " through " + machine;
        clients.send(
                machine,
                view.id(),
                source,
                database -> usesCut ? readCut(database, request, keyRanges, 0) : database.read(request),
                result -> {
                    if (!mayLoseWrites && !cluster.wasDamagedSince(startNanos)) {
                        checkPage(view, request, selectedMask, Cargo.decodeGroups(view, result), startNanos, source);
                    }
                },
                failure -> isStalePlan(failure, schema, view));
    }

    /** Views are dropped and created again, and the subscriber keeps its cursor. */
    private void continueSubscription(Machine machine, Schema schema, int subscriberIndex) {
        CargoSubscriber subscriber = subscribers.get(subscriberIndex);
        int viewIndex = subscriberIndex / DEPOT_COUNT;
        List<Table> totals = Cargo.listViews(schema);
        Table view = viewIndex < ROW_VIEW_KINDS.size()
                ? schema.findTable(Cargo.KEYSPACE, ROW_VIEW_KINDS.get(viewIndex).getViewName())
                : viewIndex == ROW_VIEW_KINDS.size() ? totals.getFirst() : totals.getLast();
        long startNanos = simulator.getNowNanos();
        if (view == null || !subscriber.tryStartQuery(startNanos)) {
            return;
        }
        int rowLimit = random.nextInt(1, view.isAggregateView() ? 8 : 40);
        ReadRequest request = subscriber.createRead(view, schema.version(), rowLimit, random.nextBoolean());
        String source = (request.isSerial() ? "serial subscription to " : "subscription to ") + view.name();
        SubscriptionCursor cursor = subscriber.getCursor();
        clients.send(
                machine,
                view.id(),
                source,
                database -> Subscriber.startQuery(database, view, request, cursor),
                changes -> {
                    List<Cargo.Group> copy = subscriber.applyChanges(startNanos, view, changes);
                    if (copy != null && !mayLoseWrites && !cluster.wasDamagedSince(startNanos)) {
                        checkPage(view, request, 1 << subscriber.getDepot(), copy, startNanos, source);
                        cluster.countEvent((changes.isReset() ? "reset_" : "continued_")
                                + (view.isAggregateView() ? "subscription" : "row_subscription"));
                    }
                },
                failure -> isStalePlan(failure, schema, view));
    }

    /** As in the query layer, a page that has met an unproven expiry starts again as a serial one. */
    private static CompletableFuture<ReadResult> readCut(
            Database database, ReadRequest request, List<KeyRange> keyRanges, int conflictCount) {
        return new CutRead(database, request, keyRanges).readRows().exceptionallyCompose(error -> {
            Throwable cause = error.getCause() == null ? error : error.getCause();
            return cause instanceof RequestException failure
                            && failure.getKind() == RequestException.Kind.UNPROVEN_EXPIRY
                            && conflictCount < 8
                    ? readCut(database, request.withSerial(), keyRanges, conflictCount + 1)
                    : CompletableFuture.failedFuture(cause);
        });
    }

    private void checkPage(
            Table view, ReadRequest request, int depotMask, List<Cargo.Group> groups, long startNanos, String source) {
        var page = new CargoHistory.Page(
                startNanos - (request.isSerial() ? 0 : MAX_STALENESS_NANOS),
                simulator.getNowNanos(),
                TimeUnit.MICROSECONDS.toNanos(cluster.getClockFaults().getAllowedErrorMicros()),
                (depot, status) -> (depotMask >> depot & 1) != 0 && Cargo.includesStatus(view, status));
        String violation = history.findViolation(groups, page);
        if (violation != null) {
            throw new AssertionError("in the " + source + " at " + startNanos / 1e9 + " s, " + violation);
        }
        cluster.countEvent(
                view.equals(Cargo.listViews(cluster.getLatestMetadata().schema())
                                .getFirst())
                        ? "totals_read"
                        : "built_totals_read");
    }

    private boolean isStalePlan(RequestException failure, Schema plannedSchema, Table table) {
        return failure.getKind() == RequestException.Kind.STALE_SCHEMA
                && cluster.getLatestMetadata().schema().isPlanStale(table.id(), plannedSchema.version());
    }

    /** The rows of partition 0 are drawn more often, because a sweep stops between them. */
    private int drawRow() {
        int row = random.nextInt(CargoHistory.ROW_COUNT);
        return random.nextInt(4) == 0 ? row - row % PARTITION_COUNT : row;
    }

    /** Some rows still have their TTL at the end of the run. */
    private int drawTtlSeconds() {
        return random.nextInt(4) == 0 ? 3600 : random.nextInt(MAX_TTL_SECONDS + 1);
    }

    private static int getLeg(int row) {
        return row / PARTITION_COUNT * LEG_SPACING;
    }

    private static List<byte[]> getPartitionKey(int row) {
        return List.of(Values.encodeInt(row % PARTITION_COUNT));
    }

    private static PartitionWrite createWrite(
            Schema schema, int row, List<RowOperation> operations, WriteTimestamp timestamp) {
        return new PartitionWrite(
                Cargo.findTable(schema).id(), schema.version(), getPartitionKey(row), operations, timestamp, true);
    }
}
