package io.rangeview.simulation.cluster;

import io.rangeview.request.ReadRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.ModelRead;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Reads several partitions or all tokens of a view in one cut. The model checks that as one read, so it finds a row that is in the result
 * twice, or that is missing although it has only moved between the partitions.
 */
final class CutClient {
    private static final long MAX_INTERVAL_NANOS = 200_000_000;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final SplittableRandom random;
    private boolean isStopped;

    CutClient(SimulatedCluster cluster, Clients clients) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.random = simulator.getRandom().split();
    }

    void start() {
        simulator.schedule(random.nextLong(MAX_INTERVAL_NANOS), () -> {
            if (!isStopped) {
                startRead(cluster.drawMachine());
                start();
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    private void startRead(Machine machine) {
        if (!clients.canSend(machine)) {
            return;
        }
        Schema schema = machine.getMetadata().schema();
        List<Table> views = schema.getViewsOf(Shipments.TABLE.id());
        if (views.isEmpty()) {
            return;
        }
        Table view = cluster.drawElement(views);
        List<KeyRange> keyRanges = view.partitionKey().getFirst().id() == Shipments.VERSION || random.nextInt(3) == 0
                ? List.of(RowKeys.getTokenKeyRange(view.id(), Long.MIN_VALUE, Long.MAX_VALUE))
                : drawAdjacentPartitions(view);
        KeyRange span = keyRanges.getFirst().withEnd(keyRanges.getLast().end());
        ReadRequest request = ModelRow.createRequest(
                view, schema.version(), span, false, random.nextInt(8, 64), random.nextInt(3) == 0);
        long startNanos = simulator.getNowNanos();
        clients.send(
                machine,
                view.id(),
                (request.isSerial() ? "serial read of " : "read of ") + view.name() + " in a cut",
                database -> new CutRead(database, request, keyRanges).readRows(),
                result -> {
                    if (!cluster.wasDamagedSince(startNanos)) {
                        cluster.countEvent("cut_read");
                        cluster.getHistory(view)
                                .addRead(ModelRead.of(
                                        view,
                                        request.withRowLimit(Integer.MAX_VALUE),
                                        result,
                                        startNanos,
                                        simulator.getNowNanos(),
                                        machine + " in a cut"));
                    }
                },
                failure -> clients.isCausedByDrop(failure, view));
    }

    /** No other partition lies between them, so the model can treat them as one key range. */
    private List<KeyRange> drawAdjacentPartitions(Table view) {
        int partitionCount = random.nextInt(2, Shipments.KEY_VALUE_COUNT + 1);
        return IntStream.range(0, Shipments.KEY_VALUE_COUNT)
                .mapToObj(value -> RowKeys.encodeRowKey(view, List.of(Values.encodeInt(value)), List.of()))
                .sorted(Arrays::compareUnsigned)
                .skip(random.nextInt(Shipments.KEY_VALUE_COUNT - partitionCount + 1))
                .limit(partitionCount)
                .map(KeyRange::ofPrefix)
                .toList();
    }
}
