package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.Database;
import io.rangeview.request.Attempt;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.schema.ClusterMode;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.History;
import io.rangeview.simulation.model.ModelRead;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.ModelWrite;
import io.rangeview.simulation.model.Shipments;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends random writes and reads to random nodes through {@link Database}, and records them in the history. */
public final class Clients {
    private static final int MAX_UNKNOWN_WRITES_PER_ROW = 3;
    private static final int MAX_PENDING_REQUESTS = 24;

    /** A request that is not answered yet. It is lost if its node's process ends. */
    private record PendingRequest(SimulatedProcess process, String description) {}

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SplittableRandom random;
    private final WriteGenerator generator;
    private final List<PendingRequest> pendingRequests = new ArrayList<>();
    private final long meanIntervalNanos;
    private String guaranteedNamePrefix = "";
    private List<Integer> guaranteedTableIds = List.of();
    private boolean isStopped;
    private boolean isSuspended;
    private long failureCount;

    public Clients(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.random = simulator.getRandom().split();
        this.generator = new WriteGenerator(simulator);
        this.meanIntervalNanos = simulator.drawDelayNanos(10_000_000, 100_000_000);
        cluster.setCatchUpListener(this::readInexactSegment);
    }

    void start() {
        simulator.schedule(random.nextLong(2 * meanIntervalNanos), () -> {
            if (!isStopped) {
                // Bursts make requests share batches and overlap on one row.
                for (int count = random.nextInt(10) == 0 ? 10 : 1; count > 0; count--) {
                    sendRequest();
                }
                start();
            }
        });
    }

    public void stop() {
        isStopped = true;
    }

    void setSuspended(boolean newIsSuspended) {
        isSuspended = newIsSuspended;
    }

    /** Makes every later refusal or timeout of a request for these tables a failure of the run. */
    void requireAvailability(List<Integer> tableIds) {
        guaranteedTableIds = tableIds;
    }

    /** As {@link #requireAvailability}, for only the reads that are not serial. */
    void requireReadAvailability(List<Integer> tableIds) {
        guaranteedTableIds = tableIds;
        guaranteedNamePrefix = "read of ";
    }

    /** Returns the requests that live nodes have not answered. */
    List<String> getPendingRequests() {
        pendingRequests.removeIf(request -> !request.process().isAlive());
        return pendingRequests.stream().map(PendingRequest::description).toList();
    }

    long getFailureCount() {
        return failureCount;
    }

    /** Reads the ranges from {@code firstRange} to before {@code endRange} of every table, half of them serially. */
    void readRanges(int firstRange, int endRange) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        for (Table table : Shipments.listTables(metadata.schema())) {
            for (int range = firstRange; range < endRange; range++) {
                KeyRange keys = RowKeys.getKeyRange(table.id(), metadata.getLayout(), range);
                long version = metadata.schema().version();
                ReadRequest request =
                        ModelRow.createRequest(table, version, keys, false, Integer.MAX_VALUE, range % 2 == 0);
                sendRead(cluster.drawMachine(), table, request);
            }
        }
    }

    private void readInexactSegment(Machine machine, Table view, int viewRange) {
        if (!isStopped && pendingRequests.size() < MAX_PENDING_REQUESTS) {
            cluster.countEvent("read_during_catch_up");
            ClusterMetadata metadata = machine.getMetadata();
            KeyRange keys = RowKeys.getKeyRange(view.id(), metadata.getLayout(), viewRange);
            sendRead(
                    machine,
                    view,
                    ModelRow.createRequest(view, metadata.schema().version(), keys, false, 1_000, false));
        }
    }

    boolean canSend(Machine machine) {
        pendingRequests.removeIf(request -> !request.process().isAlive());
        return !isSuspended
                && !machine.isDraining()
                && machine.isRunning()
                && pendingRequests.size() < MAX_PENDING_REQUESTS;
    }

    private void sendRequest() {
        Machine machine = cluster.drawMachine();
        if (!canSend(machine)) {
            return;
        }
        ClusterMetadata metadata = machine.getMetadata();
        if (metadata.schema().findTable(Shipments.TABLE.id()) == null) {
            return;
        }
        if (random.nextInt(3) > 0) {
            Table table = cluster.drawElement(Shipments.listTables(metadata.schema()).stream()
                    .filter(candidate -> !candidate.isView())
                    .toList());
            int writeId = cluster.getHistory(table).getNextWriteId();
            sendWrite(
                    machine,
                    table,
                    generator.drawWrite(table, writeId, metadata.schema().version()));
        } else {
            Table table = cluster.drawElement(Shipments.listTables(metadata.schema()));
            sendRead(machine, table, drawRead(metadata, table));
        }
    }

    private ReadRequest drawRead(ClusterMetadata metadata, Table table) {
        boolean isScan = random.nextBoolean();
        int keyValue = random.nextInt(table.isView() ? Shipments.KEY_VALUE_COUNT : Shipments.PARTITION_COUNT);
        KeyRange keys = isScan
                ? RowKeys.getKeyRange(
                        table.id(),
                        metadata.getLayout(),
                        random.nextInt(metadata.identity().rangeCount()))
                : KeyRange.ofPrefix(RowKeys.encodeRowKey(table, List.of(Values.encodeInt(keyValue)), List.of()));
        int rowLimit = random.nextInt(4) == 0 ? random.nextInt(1, 5) : 1_000;
        boolean isReversed = !isScan && random.nextInt(3) == 0;
        return ModelRow.createRequest(
                table, metadata.schema().version(), keys, isReversed, rowLimit, random.nextInt(3) == 0);
    }

    private void sendWrite(Machine machine, Table table, WriteGenerator.GeneratedWrite write) {
        long startNanos = simulator.getNowNanos();
        History history = cluster.getHistory(table);
        ModelWrite model = write.model();
        if (model.getRowNumbers().stream()
                .anyMatch(row -> history.countUnknownWrites(row) >= MAX_UNKNOWN_WRITES_PER_ROW)) {
            return;
        }
        history.addWrite(model);
        send(
                machine,
                table.id(),
                "write " + model.getId(),
                database -> sendWrite(database, write.request()),
                _ -> {
                    checkNotDropped(table, startNanos);
                    model.complete(ModelWrite.Outcome.APPLIED, simulator.getNowNanos());
                },
                failure -> {
                    if (failure.getKind() != RequestException.Kind.TIMEOUT) {
                        model.complete(ModelWrite.Outcome.NOT_APPLIED, simulator.getNowNanos());
                    }
                    return isCausedByDrop(failure, table)
                            || (write.isRefusable() && failure.getKind() == RequestException.Kind.INVALID);
                });
    }

    private void sendRead(Machine machine, Table table, ReadRequest request) {
        long startNanos = simulator.getNowNanos();
        send(
                machine,
                table.id(),
                (request.isSerial() ? "serial read of " : "read of ") + table.name(),
                database -> database.read(request),
                result -> {
                    if (!table.isView() || request.isSerial()) {
                        checkNotDropped(table, startNanos);
                    }
                    if (!cluster.wasDamagedSince(startNanos)) {
                        cluster.getHistory(table)
                                .addRead(ModelRead.of(
                                        table,
                                        request,
                                        result,
                                        startNanos,
                                        simulator.getNowNanos(),
                                        machine.toString()));
                    }
                    readNextPage(table, request, result);
                },
                failure -> isCausedByDrop(failure, table));
    }

    /** The coordinator computes the remaining keys of a view with buckets or references, so the next page checks them. */
    private void readNextPage(Table table, ReadRequest request, ReadResult result) {
        if (table.isView()
                && (table.view().bucketCount() > 1 || table.view().referencesLargeCells())
                && result.remainingKeys() != null
                && !isStopped
                && pendingRequests.size() < MAX_PENDING_REQUESTS) {
            Machine machine = cluster.drawMachine();
            if (machine.isRunning() && machine.getMetadata().schema().findTable(table.id()) != null) {
                cluster.countEvent("next_page");
                sendRead(machine, table, request.withKeys(result.remainingKeys()));
            }
        }
    }

    boolean isCausedByDrop(RequestException failure, Table table) {
        return failure.getKind() == RequestException.Kind.STALE_SCHEMA
                && cluster.getLatestMetadata().schema().findTable(table.id()) == null;
    }

    /** A fence makes the plans stale, and then refuses their writes. */
    private boolean isCausedByFence(RequestException failure) {
        return cluster.getLatestMetadata().schema().getMode().kind() == ClusterMode.Kind.FENCED
                && (failure.getKind() == RequestException.Kind.STALE_SCHEMA
                        || failure.getMessage().contains("is fenced"));
    }

    /** After a TRUNCATE, such a write would be lost, and such a read would return removed rows. */
    private void checkNotDropped(Table table, long startNanos) {
        if (cluster.wasDroppedBefore(table.id(), startNanos)) {
            throw new AssertionError(
                    "a request sent at " + startNanos / 1e9 + " s succeeded on the dropped " + table.name());
        }
    }

    /** Records a failure, and returns whether it is the right answer to its request. */
    interface FailureHandler {
        boolean handleFailure(RequestException failure);
    }

    <T> void send(
            Machine machine,
            int tableId,
            String name,
            Function<Database, CompletableFuture<T>> request,
            Consumer<T> resultHandler,
            FailureHandler failureHandler) {
        boolean isGuaranteed = guaranteedTableIds.contains(tableId) && name.startsWith(guaranteedNamePrefix);
        PendingRequest pending = new PendingRequest(
                machine.getProcess(), name + " sent to " + machine + " at " + simulator.getNowNanos() / 1e9 + " s");
        pendingRequests.add(pending);
        // The handlers run as their own event, because a future would swallow what they throw.
        BiConsumer<T, Throwable> answerHandler = (result, error) -> simulator.schedule(0, () -> {
            pendingRequests.remove(pending);
            if (error == null) {
                resultHandler.accept(result);
            } else {
                handleError(pending, error, failureHandler, isGuaranteed);
            }
        });
        machine.callNode(node -> {
            machine.addClientRequests(1);
            request.apply(node.getDatabase())
                    .whenComplete(answerHandler.andThen((_, _) -> machine.addClientRequests(-1)));
        });
    }

    private static CompletableFuture<Void> sendWrite(Database database, PartitionWrite write) {
        return answerChallenge(
                database.write(write), () -> database.write(write.withConfirmation(Attempt.Confirmation.AWAITED)));
    }

    /** Answers a challenge of {@code firstAttempt} with one {@code resend}, as a driver does. */
    static <T> CompletableFuture<T> answerChallenge(
            CompletableFuture<T> firstAttempt, Supplier<CompletableFuture<T>> resend) {
        return firstAttempt.exceptionallyCompose(error -> {
            Throwable cause = error instanceof CompletionException ? error.getCause() : error;
            return cause instanceof RequestException failure
                            && failure.getCode() == RequestException.Code.UNCONFIRMED_ATTEMPT
                    ? resend.get()
                    : CompletableFuture.failedFuture(cause);
        });
    }

    private void handleError(PendingRequest request, Throwable error, FailureHandler handler, boolean isGuaranteed) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        if (!(cause instanceof RequestException failure)) {
            throw new AssertionError(request.description() + " failed with another exception type", cause);
        }
        if (handler.handleFailure(failure) || isCausedByFence(failure)) {
            return;
        }
        failureCount++;
        RequestException.Kind kind = failure.getKind();
        if (isGuaranteed || kind == RequestException.Kind.INVALID || kind == RequestException.Kind.STALE_SCHEMA) {
            throw new AssertionError(request.description() + " failed with " + kind + ": " + failure.getMessage());
        }
    }
}
