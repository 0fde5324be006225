package io.rangeview.simulation.cluster;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Increments and reads counters. Each increment of a counter adds another power of four, so a sum shows which of them it contains, and how often.
 * A read must contain, once, every increment that was acknowledged or read before it began, and none that was refused.
 */
final class CounterClients {
    private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final int INCREMENTS_PER_COUNTER = 31;
    private static final int OPEN_COUNTER_COUNT = 4;
    private static final String KEYSPACE = "statistics";
    private static final Column KEY = new Column(0, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false);
    private static final Column TOTAL = new Column(1, "total", ScalarType.COUNTER, ColumnKind.REGULAR, false);

    /** The increments of one counter, each as its bit. */
    private static final class CounterHistory {
        final int key;
        int sentCount;
        long possibleBits;
        long confirmedBits;

        CounterHistory(int key) {
            this.key = key;
        }
    }

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final SplittableRandom random;
    private final boolean mayLoseWrites;
    private final List<CounterHistory> counters = new ArrayList<>();
    private final List<CounterHistory> openCounters = new ArrayList<>();
    private boolean isStopped;

    CounterClients(SimulatedCluster cluster, Clients clients, boolean mayLoseWrites) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.random = simulator.getRandom().split();
        this.mayLoseWrites = mayLoseWrites;
    }

    static Schema addTable(Schema schema) {
        List<Keyspace> keyspaces = new ArrayList<>(schema.keyspaces());
        keyspaces.add(new Keyspace(KEYSPACE, Map.of(), true));
        return schema.withKeyspaces(keyspaces)
                .withTable(new Table(
                        schema.nextTableId(),
                        KEYSPACE,
                        "counters",
                        List.of(KEY),
                        List.of(),
                        List.of(TOTAL),
                        Map.of(),
                        null));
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

    /** Reads every counter. The cluster must be available. */
    void checkAllSums() {
        for (CounterHistory counter : counters) {
            sendRead(cluster.drawMachine(), counter);
            simulator.runUntil(() -> clients.getPendingRequests().isEmpty(), Duration.ofSeconds(2));
        }
    }

    private static Table findTable(Schema schema) {
        return schema.tables().stream()
                .filter(Table::isCounterTable)
                .findFirst()
                .orElse(null);
    }

    private void sendRequest(Machine machine) {
        if (!clients.canSend(machine) || findTable(machine.getMetadata().schema()) == null) {
            return;
        }
        openCounters.removeIf(counter -> counter.sentCount == INCREMENTS_PER_COUNTER);
        while (openCounters.size() < OPEN_COUNTER_COUNT) {
            counters.add(new CounterHistory(counters.size()));
            openCounters.add(counters.getLast());
        }
        if (random.nextInt(3) == 0) {
            sendRead(machine, cluster.drawElement(random.nextBoolean() ? openCounters : counters));
        } else {
            sendIncrement(machine, cluster.drawElement(openCounters));
        }
    }

    private void sendIncrement(Machine machine, CounterHistory counter) {
        Schema schema = machine.getMetadata().schema();
        int tableId = findTable(schema).id();
        long bit = 1L << (2 * counter.sentCount++);
        counter.possibleBits |= bit;
        ElementUpdate increment =
                new ElementUpdate(TOTAL.id(), ElementUpdate.Kind.INCREMENT, null, Values.encodeBigint(bit));
        PartitionWrite write = new PartitionWrite(
                tableId,
                schema.version(),
                List.of(Values.encodeInt(counter.key)),
                List.of(new RowOperation.Upsert(List.of(), false, List.of(), List.of(increment), 0)),
                WriteTimestamp.NONE,
                true);
        clients.send(
                machine,
                tableId,
                "increment of counter " + counter.key,
                database -> database.write(write),
                _ -> {
                    cluster.countEvent("counter_increment");
                    counter.confirmedBits |= bit;
                },
                failure -> {
                    if (failure.getKind() != RequestException.Kind.TIMEOUT) {
                        counter.possibleBits &= ~bit;
                    }
                    return false;
                });
    }

    private void sendRead(Machine machine, CounterHistory counter) {
        Schema schema = machine.getMetadata().schema();
        Table table = findTable(schema);
        KeyRange keys =
                KeyRange.ofPrefix(RowKeys.encodeRowKey(table, List.of(Values.encodeInt(counter.key)), List.of()));
        ReadRequest request = new ReadRequest(
                table.id(),
                schema.version(),
                keys,
                false,
                List.of(new ReadRequest.Selector(TOTAL.id(), false)),
                1,
                false);
        long startNanos = simulator.getNowNanos();
        long requiredBits = mayLoseWrites ? 0 : counter.confirmedBits;
        clients.send(
                machine,
                table.id(),
                "read of counter " + counter.key,
                database -> database.read(request),
                result -> {
                    // A replica serves injected damage until a repair. The final reads follow that.
                    if (!cluster.wasDamagedSince(startNanos)) {
                        checkSum(counter, decodeSum(result), requiredBits);
                    }
                },
                _ -> false);
    }

    private static long decodeSum(ReadResult result) {
        ByteReader reader = new ByteReader(result.rows());
        return reader.hasRemaining() ? Values.decodeInteger(reader.readRaw(reader.readInt())) : 0;
    }

    private void checkSum(CounterHistory counter, long sum, long requiredBits) {
        cluster.countEvent("counter_read");
        if ((requiredBits & ~sum) != 0 || (sum & ~counter.possibleBits) != 0) {
            throw new AssertionError("counter %d is %x: it lacks %x, and must not have %x"
                    .formatted(counter.key, sum, requiredBits & ~sum, sum & ~counter.possibleBits));
        }
        counter.confirmedBits |= sum;
    }
}
