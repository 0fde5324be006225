package io.rangeview.simulation.cluster;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.History;
import io.rangeview.simulation.model.ModelRead;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.PagedRead;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.read.ReferencingResult;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Reads whole view partitions in several requests, as the query layer does. The requests of one page continue in one snapshot, so the model
 * checks them as one read. Later pages go through any node, and are checked as a {@link PagedRead}. It sends through the {@link Clients}.
 */
final class PagingClient {
    private static final long MAX_INTERVAL_NANOS = 400_000_000;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final SplittableRandom random;
    private boolean isStopped;

    PagingClient(SimulatedCluster cluster, Clients clients) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.random = new SplittableRandom(simulator.getSeed());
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
        Schema schema = machine.getMetadata().schema();
        List<Table> views = schema.getViewsOf(Shipments.TABLE.id());
        if (views.isEmpty()) {
            return;
        }
        Table view = cluster.drawElement(views);
        List<byte[]> partitionKey = List.of(Values.encodeInt(random.nextInt(Shipments.KEY_VALUE_COUNT)));
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, partitionKey, List.of()));
        ReadRequest request = ModelRow.createRequest(
                        view, schema.version(), keys, random.nextBoolean(), random.nextInt(1, 5), random.nextBoolean())
                .withSnapshots(SnapshotRetention.IF_KEYS_REMAIN, List.of());
        boolean canRowsMove = view.clusteringKey().getFirst().id() == Shipments.DRIVER;
        new PartitionRead(view, request, canRowsMove && random.nextInt(3) > 0).sendRequest(machine, request);
    }

    private final class PartitionRead {
        private final Table view;
        private final ReadRequest firstRequest;
        private final boolean isEachResultAPage;
        private final long startNanos = simulator.getNowNanos();
        private final List<ModelRead> pages = new ArrayList<>();
        private final ByteArrayOutputStream rows = new ByteArrayOutputStream();
        private int rowCount;

        PartitionRead(Table view, ReadRequest firstRequest, boolean isEachResultAPage) {
            this.view = view;
            this.firstRequest = firstRequest;
            this.isEachResultAPage = isEachResultAPage;
        }

        /** A read that cannot continue leaves its snapshots to their timeout. */
        void sendRequest(Machine machine, ReadRequest request) {
            if (isStopped
                    || !clients.canSend(machine)
                    || machine.getMetadata().schema().findTable(view.id()) == null) {
                return;
            }
            long sendNanos = simulator.getNowNanos();
            clients.send(
                    machine,
                    view.id(),
                    "read of " + view.name() + " with retention " + request.retention(),
                    database -> database.read(request),
                    result -> handleResult(machine, request, result, sendNanos),
                    failure -> clients.isCausedByDrop(failure, view) || requiresRestart(request, failure));
        }

        /** Returns whether the query layer starts the page or the read again after {@code failure}. */
        private boolean requiresRestart(ReadRequest request, RequestException failure) {
            return ReferencingResult.isKeyChangeFailure(failure)
                    || (request.retention().startsPage()
                            ? failure.getKind() == RequestException.Kind.EXPIRED_PAGE
                            : !request.snapshotIds().isEmpty()
                                    && failure.getKind() == RequestException.Kind.UNAVAILABLE);
        }

        private void handleResult(Machine machine, ReadRequest request, ReadResult result, long sendNanos) {
            if (cluster.wasDamagedSince(startNanos)) {
                return;
            }
            History history = cluster.getHistory(view);
            if (isEachResultAPage) {
                ModelRead page =
                        ModelRead.of(view, request, result, sendNanos, simulator.getNowNanos(), machine.toString());
                // A serial read must see the writes that precede its first page.
                pages.add(request.isSerial() ? page.withStartNanos(startNanos) : page);
                history.addRead(pages.getLast());
            }
            rows.writeBytes(result.rows());
            rowCount += result.rowCount();
            KeyRange remainingKeys = result.remainingKeys();
            releaseSnapshots(machine, request, result);
            if (remainingKeys == null) {
                recordWholeRead(history, machine);
            } else if (isEachResultAPage) {
                ReadRequest next = request.withKeys(remainingKeys)
                        .withSnapshots(SnapshotRetention.PAGE_START, result.snapshotIds());
                simulator.schedule(random.nextLong(MAX_INTERVAL_NANOS), () -> sendRequest(cluster.drawMachine(), next));
            } else {
                sendRequest(
                        machine,
                        request.withKeys(remainingKeys).withSnapshots(request.retention(), result.snapshotIds()));
            }
        }

        private void releaseSnapshots(Machine machine, ReadRequest request, ReadResult result) {
            List<SnapshotId> unusedIds = new ArrayList<>(request.snapshotIds());
            unusedIds.removeAll(result.snapshotIds());
            if (result.remainingKeys() == null) {
                unusedIds.addAll(result.snapshotIds());
            }
            machine.callNode(node -> node.getDatabase().releaseSnapshots(unusedIds));
        }

        private void recordWholeRead(History history, Machine machine) {
            cluster.countEvent(isEachResultAPage ? "paged_read" : "snapshot_read");
            if (isEachResultAPage) {
                history.addPagedRead(new PagedRead(firstRequest.keys(), firstRequest.isSerial(), pages));
            } else {
                history.addRead(ModelRead.of(
                        view,
                        firstRequest.withRowLimit(Integer.MAX_VALUE),
                        new ReadResult(rowCount, rows.toByteArray(), null, List.of()),
                        startNanos,
                        simulator.getNowNanos(),
                        machine + " in one snapshot"));
            }
        }
    }
}
