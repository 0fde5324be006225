package io.rangeview.simulation.cluster;

import io.rangeview.runtime.Urgency;
import io.rangeview.schema.Table;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.History;
import io.rangeview.simulation.model.Ledger;
import io.rangeview.simulation.model.Parcels;
import io.rangeview.simulation.serializability.TransactionTables;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a cluster of production nodes: it forms, builds two views under writes, takes 40 s of traffic and faults,
 * and must then converge. It checks:
 *
 * <ul>
 *   <li>every answer against the model in {@link History}: P1, P2, P5, I1 to I4 and I8; after a repair, P3 and I10;
 *   <li>every write to a view store with {@link ViewOrderChecker}: P4 and I6;
 *   <li>every answer to a write and every live frame with {@link SendOrderChecker}, and that no loop reads a record that it has not predicted;
 *   <li>that no node reports drift or discards its disk unless that fault was injected, which exposes a break of I5 or
 *       I7 even if the cluster heals it;
 *   <li>in the scenarios that promise it, that no request is refused: P6;
 *   <li>with {@link OperatorStalls}, that only the documented faults require an operator;
 *   <li>with {@link SurvivorChecker}, what a sole survivor sends and what its witnesses release;
 *   <li>that no build, rebuild or repair fails;
 *   <li>that all jobs and moves end (I9), and that every stored replica then equals the model and its peers.
 * </ul>
 *
 * <p>With {@link Workload#LEDGER} it also checks {@link AccountHistory}, {@link LeaseHistory} and {@link StoredLedger}, and
 * with {@link Workload#TRANSACTIONS} strict serializability. {@link IndexClients} and {@link TotalsClients} have their own checks.
 */
final class ClusterSimulation {
    /** In the scenarios of survivors, the last of this many seeds selects {@link FaultSchedule#startWithSurvivor}. */
    static final int SURVIVOR_SEED_INTERVAL = 4;

    private static final Duration FAULT_DURATION = Duration.ofSeconds(40);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
    /**
     * Divided chunks can copy fewer entries per second than the transaction workload writes. A recovery that takes longer than
     * this therefore continues with the production chunk sizes, under the full load.
     */
    private static final Duration DIVIDED_CHUNK_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    /** The row checker follows at most 64 concurrent reads. */
    private static final int RANGES_PER_FINAL_READ = 8;

    /** What a successful run did. Equal seeds give equal results. */
    record Result(long traceHash, long eventCount, long writeCount, long readCount, long failedRequestCount) {}

    private final Scenario scenario;
    private final Workload workload;
    private final boolean startsWithSurvivor;
    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final Clients clients;
    private final PagingClient pagingClient;
    private final @Nullable LedgerClients ledgerClients;
    private final @Nullable StreamClients streamClients;
    private final @Nullable TransactionClients transactionClients;
    private final @Nullable IndexClients indexClients;
    private final @Nullable CounterClients counterClients;
    private final @Nullable PipelineClients pipelineClients;
    private final @Nullable ExpiryClients expiryClients;
    private final @Nullable CutClient cutClient;
    private final @Nullable TotalsClients totalsClients;
    private @Nullable StandbyRun standby;
    private int chunkDivisor;

    ClusterSimulation(Scenario scenario, long seed) {
        this(scenario, Workload.SHIPMENTS, seed);
    }

    ClusterSimulation(Scenario scenario, Workload workload, long seed) {
        this.scenario = scenario;
        this.workload = workload;
        this.startsWithSurvivor = (scenario == Scenario.FENCED_SURVIVORS || scenario == Scenario.REPLACEMENT_LOGS)
                && Math.floorMod(seed, SURVIVOR_SEED_INTERVAL) == SURVIVOR_SEED_INTERVAL - 1;
        this.simulator = new Simulator(seed);
        this.cluster = new SimulatedCluster(simulator, scenario.drawShape(simulator.getRandom()));
        this.chunkDivisor = cluster.getShape().chunkDivisor();
        cluster.setCostFactor(
                scenario.isLarge() || scenario == Scenario.SLOW_NODES || scenario == Scenario.SLOW_REPLICAS ? 1 : 0);
        cluster.setWorkerPressure(Math.floorMod(seed, 3) / 2.0);
        cluster.enableSendOrderChecker();
        cluster.setInlineUrgencies(
                switch (Math.floorMod(seed, 7)) {
                    case 0, 1 -> Set.of();
                    case 2, 3 -> Set.of(Urgency.HIGH);
                    default -> Set.of(Urgency.values());
                });
        if (Math.floorMod(seed, 5) < 2) {
            cluster.enableRangeFiles();
        }
        if (!scenario.isLarge()) {
            cluster.getMachines().stream().map(Machine::getDisk).forEach(disk -> {
                disk.getBaseStore().enableMirror();
                disk.getViewStore().enableMirror();
                if (Math.floorMod(seed, 4) < 2) {
                    disk.getBaseStore().enableTablets();
                    disk.getViewStore().enableTablets();
                }
            });
        }
        // With odd seeds, coordinators forward view pages although they have a replica.
        cluster.getMachines()
                .forEach(machine -> machine.getDisk().getViewStore().setExceedsScanCache(seed % 2 != 0));
        this.clients = new Clients(cluster);
        this.pagingClient = new PagingClient(cluster, clients);
        this.ledgerClients = workload == Workload.LEDGER ? new LedgerClients(cluster, clients) : null;
        this.pipelineClients = workload == Workload.PIPELINES ? new PipelineClients(cluster, clients) : null;
        this.expiryClients = workload == Workload.EXPIRIES
                ? new ExpiryClients(cluster, clients, scenario == Scenario.OVERRIDE)
                : null;
        this.cutClient = workload == Workload.CUTS ? new CutClient(cluster, clients) : null;
        this.totalsClients = workload == Workload.TOTALS || workload == Workload.SUBSCRIPTIONS
                ? new TotalsClients(cluster, clients, scenario == Scenario.OVERRIDE)
                : null;
        this.counterClients = workload == Workload.COUNTERS
                ? new CounterClients(cluster, clients, scenario == Scenario.OVERRIDE)
                : null;
        this.transactionClients = workload == Workload.TRANSACTIONS || workload == Workload.ARCHIVE
                ? new TransactionClients(cluster, clients, workload == Workload.ARCHIVE)
                : null;
        this.indexClients =
                workload == Workload.INDEXES ? new IndexClients(cluster, clients, scenario == Scenario.OVERRIDE) : null;
        this.streamClients = workload == Workload.STREAM ? new StreamClients(cluster, clients) : null;
    }

    /** Runs to the end, or throws an {@link AssertionError} whose message starts with the command that replays it. */
    Result run() {
        try {
            try {
                startCluster();
                if (standby != null) {
                    standby.startStandby();
                }
                runFaults();
                checkConvergence();
            } finally {
                // A wrong answer explains more than the failure that follows it, so it replaces that failure.
                cluster.getHistories().forEach(History::check);
            }
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(describeFailure(failure), failure);
        }
        return new Result(
                simulator.getTraceHash(),
                simulator.getEventCount(),
                cluster.getHistories().stream()
                        .mapToLong(History::countAppliedWrites)
                        .sum(),
                cluster.getHistories().stream().mapToLong(History::getReadCount).sum(),
                clients.getFailureCount());
    }

    /** Adds a {@link StandbyRun}. It changes the schedule, so a run must ask for it. */
    StandbyRun addStandby() {
        standby = new StandbyRun(cluster, scenario == Scenario.OVERRIDE);
        return standby;
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    private void startCluster() {
        cluster.logEvent(cluster.getShape().toString());
        cluster.getMachines().forEach(Machine::start);
        waitUntilSolved("start", START_TIMEOUT, () -> ClusterHealth.findProblem(cluster));
        Operator operator = new Operator(cluster);
        operator.createTable();
        waitForTables(1);
        if (streamClients != null) {
            startStream(operator, streamClients);
            return;
        }
        clients.start();
        pagingClient.start();
        simulator.runFor(Duration.ofSeconds(2));
        operator.createPermanentViews();
        waitForTables(Operator.PERMANENT_TABLE_IDS.size());
        if (ledgerClients != null) {
            operator.changeSchema(Ledger::addTables);
            waitForTables(Operator.PERMANENT_TABLE_IDS.size() + 1);
            ledgerClients.start();
        }
        if (transactionClients != null) {
            operator.changeSchema(TransactionTables::addTables);
            waitForTables(Operator.PERMANENT_TABLE_IDS.size() + 1);
            transactionClients.start();
        }
        if (indexClients != null) {
            operator.changeSchema(Parcels::addTables);
            waitForTables(Operator.PERMANENT_TABLE_IDS.size() + 1);
            indexClients.start();
        }
        if (counterClients != null) {
            operator.changeSchema(CounterClients::addTable);
            waitForTables(Operator.PERMANENT_TABLE_IDS.size() + 1);
            counterClients.start();
        }
        if (pipelineClients != null) {
            operator.changeSchema(PipelineClients::addTable);
            waitForTables(Operator.PERMANENT_TABLE_IDS.size() + 1);
            pipelineClients.start();
        }
        if (expiryClients != null) {
            operator.changeSchema(Ledger::addTables);
            waitForTables(Operator.PERMANENT_TABLE_IDS.size() + 1);
            expiryClients.start();
            if (scenario == Scenario.INTERRUPTED_LEADERS) {
                expiryClients.startLongEpisodes();
            }
        }
        if (cutClient != null) {
            cutClient.start();
        }
        if (totalsClients != null) {
            operator.changeSchema(TotalsClients::addTables);
            waitForTables(Operator.PERMANENT_TABLE_IDS.size() + 1);
            totalsClients.start();
            if (workload == Workload.SUBSCRIPTIONS) {
                totalsClients.addSubscribers();
            }
        }
    }

    private void startStream(Operator operator, StreamClients stream) {
        operator.createPermanentViews();
        waitForTables(Operator.PERMANENT_TABLE_IDS.size());
        operator.changeSchema(StreamClients::enableStream);
        waitUntilSolved("schema change", START_TIMEOUT, () -> stream.isStreamEnabled() ? null : "no stream exists");
        stream.start();
        clients.start();
        pagingClient.start();
    }

    private void runFaults() {
        if (scenario.isFullyAvailable()) {
            clients.requireAvailability(listTableIds());
        } else if (scenario == Scenario.WITNESS_TWO_DEAD_NODES) {
            clients.requireReadAvailability(listTableIds());
        }
        if (scenario == Scenario.REPLACEMENT_LOGS) {
            cluster.getSurvivorChecker().startCheckingWitnesses();
        }
        FaultSchedule faults = new FaultSchedule(cluster, scenario);
        if (startsWithSurvivor) {
            faults.startWithSurvivor(scenario);
        } else {
            faults.start();
        }
        MemoryChecker.runAndCheckSums(cluster, FAULT_DURATION);
        faults.stop();
        // Longer than the delay of any fault that is still to come, such as the return of an old disk.
        simulator.runFor(Duration.ofSeconds(12));
        waitUntilSolved(
                "faults",
                RECOVERY_TIMEOUT,
                () -> faults.hasActiveFault() || !cluster.getMachines().stream().allMatch(Machine::isRunning)
                        ? "a fault is active"
                        : null);
        // A node that has just started has no polled status yet.
        simulator.runFor(Duration.ofSeconds(1));
        RangeRecovery recovery = new RangeRecovery(cluster);
        long recoveryStartNanos = simulator.getNowNanos();
        waitUntilSolved("recovery", RECOVERY_TIMEOUT, () -> {
            recovery.resolveListedWaits(clients);
            if (transactionClients != null
                    && simulator.getNowNanos() - recoveryStartNanos >= DIVIDED_CHUNK_TIMEOUT.toNanos()) {
                setChunkDivisor(1);
            }
            return findRecoveryProblem();
        });
        setChunkDivisor(cluster.getShape().chunkDivisor());
    }

    private void setChunkDivisor(int divisor) {
        if (divisor != chunkDivisor) {
            chunkDivisor = divisor;
            cluster.logEvent("set the chunk divisor to " + divisor);
            cluster.countEvent("chunk_divisor_change");
            cluster.getMachines()
                    .forEach(machine ->
                            machine.callNode(node -> node.getFaultInjector().setChunkDivisor(divisor)));
        }
    }

    private void checkConvergence() {
        if (standby != null) {
            standby.finishPromotion();
        }
        clients.stop();
        pagingClient.stop();
        if (streamClients != null) {
            streamClients.stop();
        }
        if (ledgerClients != null) {
            ledgerClients.stop();
        }
        if (transactionClients != null) {
            transactionClients.stop();
        }
        if (indexClients != null) {
            indexClients.stop();
        }
        if (counterClients != null) {
            counterClients.stop();
        }
        if (pipelineClients != null) {
            pipelineClients.stop();
        }
        if (expiryClients != null) {
            expiryClients.stop();
        }
        if (cutClient != null) {
            cutClient.stop();
        }
        if (totalsClients != null) {
            totalsClients.stop();
        }
        simulator.runFor(Duration.ofSeconds(10));
        checkAllRequestsAnswered();
        waitUntilSolved("recovery", RECOVERY_TIMEOUT, this::findRecoveryProblem);
        clients.requireAvailability(listTableIds());
        int rangeCount = cluster.getShape().identity().rangeCount();
        for (int firstRange = 0; firstRange < rangeCount; firstRange += RANGES_PER_FINAL_READ) {
            clients.readRanges(firstRange, Math.min(rangeCount, firstRange + RANGES_PER_FINAL_READ));
            simulator.runUntil(() -> clients.getPendingRequests().isEmpty(), Duration.ofSeconds(2));
            checkAllRequestsAnswered();
        }
        waitUntilSolved("cleanup", RECOVERY_TIMEOUT, () -> StoredRows.findLeftover(cluster));
        if (ledgerClients != null) {
            checkLedger(ledgerClients);
        }
        if (indexClients != null) {
            indexClients.checkStoredIndexes();
        }
        if (totalsClients != null) {
            totalsClients.checkStoredViews();
        }
        if (counterClients != null) {
            counterClients.checkAllSums();
            checkAllRequestsAnswered();
        }
        if (pipelineClients != null && scenario != Scenario.OVERRIDE) {
            pipelineClients.checkEpisodes();
            checkAllRequestsAnswered();
        }
        StoredRows.addToHistory(cluster);
        StoredRows.checkReplicasAreEqual(cluster);
        StoredRows.checkChangeLogsAreComplete(cluster);
        if (streamClients != null) {
            streamClients.checkStreams();
        }
        checkGarbageCollection();
        MemoryChecker.checkAccountsReturnToZero(cluster, RECOVERY_TIMEOUT);
        if (standby != null) {
            standby.checkRows();
        }
        if (transactionClients != null && scenario != Scenario.OVERRIDE) {
            if (standby != null) {
                standby.removeFence();
            }
            transactionClients.checkHistory();
        }
    }

    /** Requires that a repair deletes what cleared segments have left, and no visible row. */
    private void checkGarbageCollection() {
        if (StoredRows.findGarbage(cluster) != null) {
            new Operator(cluster).repairEverything(() -> {});
            waitUntilSolved("garbage collection", RECOVERY_TIMEOUT, () -> StoredRows.findGarbage(cluster));
            StoredRows.addToHistory(cluster);
            StoredRows.checkReplicasAreEqual(cluster);
        }
    }

    private void checkLedger(LedgerClients ledger) {
        waitUntilSolved("ledger cleanup", RECOVERY_TIMEOUT, () -> StoredLedger.findUnfinishedWork(cluster));
        StoredLedger.checkViews(cluster);
        // A lost majority may lose any recent write, and so any part of a batch.
        if (scenario != Scenario.OVERRIDE) {
            Table accounts = Ledger.findAccounts(cluster.getLatestMetadata().schema());
            ledger.checkHistories(StoredLedger.readRows(cluster, accounts));
        }
    }

    private List<Integer> listTableIds() {
        return cluster.getLatestMetadata().schema().tables().stream()
                .map(Table::id)
                .toList();
    }

    private @Nullable String findRecoveryProblem() {
        String problem = ClusterHealth.findProblem(cluster);
        return problem == null && cluster.wasDamagedSince(simulator.getNowNanos()) ? "no repair is done" : problem;
    }

    private void checkAllRequestsAnswered() {
        List<String> pendingRequests = clients.getPendingRequests();
        if (!pendingRequests.isEmpty()) {
            throw new AssertionError("requests outlived their timeout: " + pendingRequests);
        }
    }

    private void waitForTables(int tableCount) {
        waitUntilSolved(
                "schema change",
                START_TIMEOUT,
                () -> cluster.getLatestMetadata().schema().tables().size() < tableCount
                        ? "expected " + tableCount + " tables"
                        : ClusterHealth.findProblem(cluster));
    }

    private void waitUntilSolved(String phase, Duration timeout, Supplier<@Nullable String> problemFinder) {
        long deadlineNanos = simulator.getNowNanos() + timeout.toNanos();
        for (String problem = problemFinder.get(); problem != null; problem = problemFinder.get()) {
            if (simulator.getNowNanos() > deadlineNanos) {
                throw new AssertionError(phase + " timeout of " + timeout.toSeconds() + " s: " + problem);
            }
            simulator.runFor(POLL_INTERVAL);
        }
    }

    private String describeFailure(Throwable failure) {
        String location = simulator.getCurrentAddress() == null ? "" : " on " + simulator.getCurrentAddress();
        return String.format(
                Locale.ROOT,
                "replay with: scripts/simulate --scenario %s --seed %d%s%s%nat %.6f s%s: %s",
                scenario.name().toLowerCase(Locale.ROOT),
                simulator.getSeed(),
                workload == Workload.SHIPMENTS
                        ? ""
                        : " --workload " + workload.name().toLowerCase(Locale.ROOT),
                standby == null ? "" : " --standby true",
                simulator.getNowNanos() / 1e9,
                location,
                failure);
    }
}
