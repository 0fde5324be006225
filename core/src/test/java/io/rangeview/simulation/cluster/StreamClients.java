package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeOperation;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.ModelRead;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.simulation.model.StreamMirror;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.stream.ChangePageReader;
import io.rangeview.table.stream.ResultChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Follows the change stream of {@link Shipments#TABLE} through random nodes. Whenever it reaches the end of a range, the rebuilt rows go
 * into the history as a base read. Finally each replica must serve the same changes from the start.
 */
final class StreamClients {
    private static final long MAX_POLL_INTERVAL_NANOS = 60_000_000;
    private static final Duration FINAL_READ_TIMEOUT = Duration.ofSeconds(30);

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final SplittableRandom random;
    private final List<RangeConsumer> consumers = new ArrayList<>();
    private boolean isStopped;

    private final class RangeConsumer {
        private final int range;
        private final StreamMirror mirror = new StreamMirror();
        private ChangeCursor cursor;
        private boolean isAtEnd;
        private boolean hasExpired;

        RangeConsumer(int range) {
            this.range = range;
            ClusterMetadata metadata = cluster.getLatestMetadata();
            this.cursor = ResultChange.createEarliestCursor(
                    metadata.schema(), getTable(metadata.schema()), metadata.getLayout(), range);
        }

        void pollChanges(Machine machine, int rowLimit) {
            ChangeRequest request =
                    ResultChange.createRequest(cluster.getLatestMetadata().schema(), Shipments.TABLE, cursor, rowLimit);
            long startNanos = simulator.getNowNanos();
            clients.send(
                    machine,
                    Shipments.TABLE.id(),
                    "stream read",
                    database -> database.readChanges(request),
                    result -> {
                        // Of concurrent reads from one cursor, the first answer counts.
                        if (request.cursor().equals(cursor)) {
                            applyPage(result, startNanos, machine);
                        }
                    },
                    failure -> {
                        hasExpired |= failure.getKind() == RequestException.Kind.INVALID && wasRecovered(range);
                        return hasExpired;
                    });
        }

        void readToEnd(Machine machine) {
            isAtEnd = false;
            while (!isAtEnd) {
                pollChanges(machine, 1_000);
                simulator.waitUntil(
                        "a stream read ends",
                        FINAL_READ_TIMEOUT,
                        () -> clients.getPendingRequests().isEmpty());
            }
        }

        private void applyPage(ReadResult result, long startNanos, Machine machine) {
            for (ResultChange change : ResultChange.decodeRows(Shipments.TABLE, result)) {
                cursor = change.cursor();
                isAtEnd = change.operation() == ChangeOperation.END;
                if (!isAtEnd) {
                    cluster.countEvent("stream_change");
                    mirror.applyChange(change);
                }
            }
            if (isAtEnd && !cluster.wasDamagedSince(startNanos)) {
                KeyRange keys = RowKeys.getKeyRange(
                        Shipments.TABLE.id(), cluster.getLatestMetadata().getLayout(), range);
                ReadRequest read = ModelRow.createRequest(Shipments.TABLE, 0, keys, false, Integer.MAX_VALUE, false);
                cluster.getHistory(Shipments.TABLE)
                        .addRead(ModelRead.of(
                                Shipments.TABLE,
                                read,
                                mirror.encodeRows(),
                                startNanos,
                                simulator.getNowNanos(),
                                "the stream through " + machine));
            }
        }
    }

    StreamClients(SimulatedCluster cluster, Clients clients) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.random = simulator.getRandom().split();
    }

    static Schema enableStream(Schema schema) {
        return schema.withTables(schema.tables().stream()
                .map(table -> ChangeStreams.setEnabled(table, table.id() == Shipments.TABLE.id()))
                .toList());
    }

    boolean isStreamEnabled() {
        Schema schema = cluster.getLatestMetadata().schema();
        return ChangeStreams.getStreamId(schema, getTable(schema)) != ChangeStreams.NO_STREAM;
    }

    /** Call this before the first write. */
    void start() {
        for (int range = 0; range < cluster.getShape().identity().rangeCount(); range++) {
            consumers.add(new RangeConsumer(range));
            consumers.getLast().readToEnd(cluster.drawMachine());
        }
        schedulePoll();
    }

    void stop() {
        isStopped = true;
    }

    void checkStreams() {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        List<RangeConsumer> intactConsumers = consumers.stream()
                .filter(consumer -> !wasRecovered(consumer.range))
                .toList();
        for (RangeConsumer consumer : intactConsumers) {
            consumer.readToEnd(cluster.drawMachine());
            for (Machine holder : StoredRows.findHolders(cluster, metadata, consumer.range)) {
                assertThat(readStoredChanges(holder, consumer))
                        .as("changes of range %d on %s", consumer.range, holder)
                        .isEqualTo(consumer.mirror.describeChanges());
            }
        }
        if (intactConsumers.equals(consumers)) {
            StreamMirror.checkWrites(
                    cluster.getHistory(Shipments.TABLE),
                    consumers.stream().map(consumer -> consumer.mirror).toList());
        }
    }

    /** Bypasses the node, which would ask another replica for what this one lacks. */
    private List<String> readStoredChanges(Machine holder, RangeConsumer liveConsumer) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        RangeConsumer consumer = new RangeConsumer(liveConsumer.range);
        RangeKeyspace keyspace = new RangeKeyspace(metadata.getLayout(), consumer.range);
        while (!consumer.isAtEnd) {
            ChangeRequest request = ResultChange.createRequest(
                    metadata.schema(), Shipments.TABLE, consumer.cursor, random.nextInt(1, 20));
            ReadResult page = new ChangePageReader(
                            holder.getDisk().getBaseStore(), keyspace, 0, Shipments.TABLE, request)
                    .readPage(liveConsumer.cursor.index(), _ -> {})
                    .orElseThrow(() -> new AssertionError(holder + " lacks the changes after " + request.cursor()));
            consumer.applyPage(page, simulator.getNowNanos(), holder);
        }
        return consumer.mirror.describeChanges();
    }

    private void schedulePoll() {
        simulator.schedule(random.nextLong(MAX_POLL_INTERVAL_NANOS), () -> {
            if (!isStopped) {
                Machine machine = cluster.drawMachine();
                RangeConsumer consumer = cluster.drawElement(consumers);
                if (clients.canSend(machine) && !consumer.hasExpired) {
                    consumer.pollChanges(machine, random.nextBoolean() ? random.nextInt(1, 5) : 1_000);
                }
                schedulePoll();
            }
        });
    }

    private boolean wasRecovered(int range) {
        return cluster.getLatestMetadata().ranges().get(range).epoch() > 0;
    }

    private static Table getTable(Schema schema) {
        return schema.findTable(Shipments.TABLE.id());
    }
}
