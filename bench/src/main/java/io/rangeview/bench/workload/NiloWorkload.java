package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.bench.checker.FinalCheckResult;
import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.ClientShare;
import io.rangeview.bench.history.LargeCellMode;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.history.WriteOutcome;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.report.StatisticsWindow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the {@code nilo} workload through the stock Java driver. {@code docs/benchmark.md} defines it. */
public final class NiloWorkload implements Workload {
    private static final int LOAD_INSERTS_PER_SESSION = 256;

    private final WorkloadOptions workloadOptions;
    private final ClientShare share;
    private final ShipmentSchema schema;
    private final RunState state;
    private final SplittableRandom random;
    private final List<ShipmentClient> clients = new ArrayList<>();
    private final List<RowSelector> selectors = new ArrayList<>();
    private final List<TrafficGenerator> generators = new CopyOnWriteArrayList<>();
    private volatile @Nullable TotalsReader totalsReader;
    private boolean isLoaded;
    private long lastWriteNanos = System.nanoTime();

    private NiloWorkload(WorkloadOptions options, WriteRecord record, int runNumber) {
        workloadOptions = options;
        share = record.getShare();
        schema = new ShipmentSchema(options.keyspace(), options.profile());
        state = new RunState(record);
        // A client must not repeat the draws of another client, or its own of an earlier run.
        random = new SplittableRandom(options.seed() + share.clientIndex() + ((long) runNumber << Integer.SIZE));
    }

    /** Opens the sessions. The caller closes the result. */
    public static Workload connect(ConnectionOptions connection, WorkloadOptions options) {
        return connect(connection, options, new WriteRecord(new ShipmentModel(options)), 0);
    }

    /** Opens the sessions of one client. {@code record} is empty if {@code runNumber} is 0. */
    public static NiloWorkload connect(
            ConnectionOptions connection, WorkloadOptions options, WriteRecord record, int runNumber) {
        NiloWorkload workload = new NiloWorkload(options, record, runNumber);
        workload.isLoaded = runNumber > 0;
        try {
            workload.openSessions(connection);
        } catch (RuntimeException exception) {
            workload.close();
            throw exception;
        }
        return workload;
    }

    private void openSessions(ConnectionOptions connection) {
        WriteRecord record = state.getRecord();
        for (int index = 0; index < connection.sessionCount(); index++) {
            CqlSession session = DriverSessions.openSession(connection, schema.keyspace());
            clients.add(new ShipmentClient(session, schema, record.getModel()));
            selectors.add(new RowSelector(
                    record,
                    random.split(),
                    workloadOptions.rowCount(),
                    share.getNumber(index),
                    share.clientCount() * connection.sessionCount()));
        }
    }

    public CqlSession getSession() {
        return clients.getFirst().getSession();
    }

    /** Prepares the statements for tables that another client or an earlier run has created. */
    public void useExistingTables() {
        for (ShipmentClient client : clients) {
            client.prepareTableStatements();
            Arrays.stream(ShipmentView.values()).forEach(client::prepareViewStatements);
        }
    }

    @Override
    public void recordHistory(Path file) throws IOException {
        if (isLoaded) {
            throw new IllegalStateException("recordHistory must precede loadRows");
        }
        state.getHistoryWriter().openFile(file, workloadOptions);
    }

    @Override
    public void recordNote(String text) {
        state.getHistoryWriter().recordNote(text);
    }

    @Override
    public void createTable() {
        SchemaChanges.recreateKeyspace(clients.getFirst().getSession(), schema.keyspace());
        changeSchema(schema.formatCreateTable());
        clients.forEach(ShipmentClient::prepareTableStatements);
    }

    @Override
    public void createView(ShipmentView view) {
        LargeCellMode largeCells = workloadOptions.largeCells();
        boolean needsOption = largeCells != LargeCellMode.COPY; // Cassandra lacks the option.
        changeSchema(schema.formatCreateView(view) + (needsOption ? " WITH " + largeCells.formatOption() : ""));
        clients.forEach(client -> client.prepareViewStatements(view));
    }

    @Override
    public void createTotalsView() {
        changeSchema(schema.formatCreateTotalsView());
        totalsReader = new TotalsReader(clients.getFirst(), schema, state);
    }

    /** Subscribes to the {@code count} busiest drivers. Until the result is finished, lag probes wait for these subscribers instead of reading. */
    public DriverSubscriptions startSubscriptions(int count) {
        DriverSubscriptions subscriptions = new DriverSubscriptions(clients, schema, state, count);
        state.setSubscriptions(subscriptions);
        return subscriptions;
    }

    @Override
    public void dropView(ShipmentView view) {
        state.stopReadingView(view);
        changeSchema(schema.formatDropView(view));
    }

    public void changeSchema(String cql) {
        SchemaChanges.changeSchema(clients.getFirst().getSession(), cql);
    }

    @Override
    public void startReadingBuildingView(ShipmentView view) {
        state.startReadingView(view);
    }

    @Override
    public void markViewBuilt(ShipmentView view) {
        state.markViewBuilt(view);
    }

    @Override
    public void waitUntilViewReadable(ShipmentView view, Duration timeout) {
        new TableScanner(clients.getFirst(), schema, view, share).waitUntilReadable(timeout);
    }

    @Override
    public void loadRows(LongConsumer progressListener) {
        if (isLoaded) {
            throw new IllegalStateException("loadRows was already called");
        }
        int rowCount = share.countOwnedNumbers(workloadOptions.rowCount());
        ParallelTasks.runTasks(LOAD_INSERTS_PER_SESSION * clients.size(), rowCount, this::loadRow, progressListener);
        isLoaded = true;
        lastWriteNanos = System.nanoTime();
    }

    /** Every attempt has the same values, and a lower timestamp than the row's later writes. */
    private void loadRow(int index) {
        int row = share.getNumber(index);
        WriteRecord record = state.getRecord();
        ShipmentClient client = clients.get(index % clients.size());
        int version = record.beginWrite(row);
        state.getHistoryWriter().recordSend(row, version);
        Retries.callWithRetries("load the rows", () -> client.getSession().execute(client.bindWrite(row, version)));
        long completionNanos = System.nanoTime();
        state.getHistoryWriter().recordCompletion(row, WriteOutcome.ACKNOWLEDGED, completionNanos);
        record.completeWrite(row, WriteOutcome.ACKNOWLEDGED, completionNanos);
        record.releaseRow(row);
    }

    @Override
    public void spreadViewReadsOverAllNodes() {
        clients.forEach(ShipmentClient::disableViewReadRouting);
    }

    @Override
    public void startTraffic(TrafficOptions options) {
        if (!isLoaded || !generators.isEmpty()) {
            throw new IllegalStateException("startTraffic needs loaded rows and stopped traffic");
        }
        for (int index = 0; index < clients.size(); index++) {
            generators.add(new TrafficGenerator(
                    clients.get(index), state, selectors.get(index), random.split(), options, clients.size()));
        }
        generators.forEach(TrafficGenerator::start);
        if (totalsReader != null) {
            totalsReader.startReads();
        }
    }

    @Override
    public void suspendReads() {
        state.getReadGate().suspendReads();
    }

    @Override
    public void resumeReads() {
        state.getReadGate().resumeReads();
    }

    @Override
    public void stopTraffic() {
        if (generators.isEmpty()) {
            return;
        }
        requestStop();
        try {
            if (totalsReader != null) {
                totalsReader.waitUntilIdle();
            }
            for (TrafficGenerator generator : generators) {
                generator.waitUntilIdle();
            }
        } catch (InterruptedException exception) {
            throw Retries.handleInterrupt();
        }
        generators.clear();
        lastWriteNanos = System.nanoTime();
        state.throwIfClientFailed();
    }

    private void requestStop() {
        generators.forEach(TrafficGenerator::requestStop);
        if (totalsReader != null) {
            totalsReader.requestStop();
        }
    }

    @Override
    public StatisticsWindow openStatisticsWindow() {
        return state.getStatistics().openWindow();
    }

    /** Returns the most frequent error messages since the previous call, each with its count. */
    public List<String> takeErrorMessages() {
        return state.getStatistics().getErrorMessages().takeMostFrequent();
    }

    @Override
    public Violations getViolations() {
        return state.getViolations().getViolations();
    }

    @Override
    public FinalCheckResult runFinalCheck() {
        stopTraffic();
        return new FinalCheck(clients.getFirst(), schema, state).compareTables(lastWriteNanos, totalsReader);
    }

    @Override
    public void close() {
        requestStop();
        clients.forEach(client -> client.getSession().forceCloseAsync());
        clients.forEach(client ->
                client.getSession().closeFuture().toCompletableFuture().join());
        state.getHistoryWriter().close();
    }
}
