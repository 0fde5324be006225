package io.rangeview.simulation.cluster;

import io.rangeview.coordinator.Database;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.Ledger;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads and conditions that race the expiry of {@link Ledger} leases, in rows that logged batches keep busy. Each episode writes three
 * leases in one batch. Nobody may see the first as expired if its renewal is applied, or see only one of the other two as expired.
 */
final class ExpiryClients {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RACE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final int LEASES_PER_EPISODE = 3;
    private static final int REQUESTS_PER_KIND = 8;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final SplittableRandom random;
    private final boolean mayLoseWrites;
    private int nextLease;
    private boolean isStopped;

    private final class Episode {
        final int firstLease = nextLease;
        final long startNanos = simulator.getNowNanos();
        boolean wasHidden;
        boolean isRenewed;

        void checkAnswer(boolean isPossible, String violation) {
            if (mayLoseWrites || cluster.wasDamagedSince(startNanos)) {
                return;
            }
            cluster.countEvent("checked_expiry");
            if (!isPossible) {
                throw new AssertionError("the episode of lease " + firstLease + " has " + violation);
            }
        }

        void checkRenewal() {
            if (cluster.getClockFaults().getAllowedErrorMicros() <= ClusterClock.TOLERANCE_MICROS) {
                checkAnswer(!(wasHidden && isRenewed), "renewed a lease that a read found expired");
            }
        }

        /** A wrong clock gives the parts of a batch different lifetimes. */
        void checkSimultaneousExpiries(boolean isPossible) {
            if (!cluster.getClockFaults().hasSteppedClock()) {
                checkAnswer(isPossible, "seen only one of two simultaneous expiries");
            }
        }
    }

    ExpiryClients(SimulatedCluster cluster, Clients clients, boolean mayLoseWrites) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.random = simulator.getRandom().split();
        this.mayLoseWrites = mayLoseWrites;
    }

    /** Starts an episode in the middle of each second. A simulation starts at a whole one. */
    void start() {
        simulator.schedule(computeNanosToNextSecond() + SECOND_NANOS / 2, () -> {
            if (!isStopped) {
                startEpisode();
                start();
            }
        });
    }

    /** Also renews ten single leases a second, and reads each for longer than an outage, in which its renewal may be uncommitted. */
    void startLongEpisodes() {
        simulator.schedule(SECOND_NANOS / 10, () -> {
            if (!isStopped) {
                Episode episode = new Episode();
                int lease = nextLease++;
                sendRequest(
                        "grant",
                        (database, schema) -> database.write(createWrite(schema, lease, createGrant(lease, 2))),
                        _ -> renewAndWatchLease(episode));
                startLongEpisodes();
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    private void startEpisode() {
        Episode episode = new Episode();
        nextLease += LEASES_PER_EPISODE;
        sendRequest(
                "grant",
                (database, schema) ->
                        database.writeBatch(IntStream.range(episode.firstLease, episode.firstLease + LEASES_PER_EPISODE)
                                .mapToObj(lease -> createWrite(schema, lease, createGrant(lease, 1)))
                                .toList()),
                _ -> startRace(episode));
    }

    private void startRace(Episode episode) {
        int renewed = episode.firstLease;
        scheduleNearExpiry(() -> sendRequest(
                "renewal",
                (database, schema) -> database.writeBatchIf(List.of(
                        requireLease(createWrite(schema, renewed, createGrant(renewed, 0)), true),
                        createEmptyUpdate(schema, renewed + 2))),
                result -> {
                    episode.isRenewed = result.isApplied();
                    episode.checkRenewal();
                }));
        for (int index = 0; index < REQUESTS_PER_KIND; index++) {
            scheduleNearExpiry(() -> readLease(episode, random.nextInt(4) == 0, false));
            scheduleNearExpiry(() -> sendRequest(
                    "condition",
                    (database, schema) -> database.writeIf(requireLease(createEmptyUpdate(schema, renewed + 2), true)),
                    _ -> {}));
            int otherLease = renewed + index % 2;
            scheduleNearExpiry(() -> sendRequest(
                    "contradictory batch",
                    (database, schema) -> database.writeBatchIf(List.of(
                            requireLease(createEmptyUpdate(schema, otherLease), true),
                            requireLease(createEmptyUpdate(schema, renewed + 2), false))),
                    result -> episode.checkSimultaneousExpiries(otherLease == renewed || !result.isApplied())));
        }
    }

    private void renewAndWatchLease(Episode episode) {
        int lease = episode.firstLease;
        simulator.schedule(
                SECOND_NANOS / 2,
                () -> sendRequest(
                        "renewal",
                        (database, schema) ->
                                database.writeIf(requireLease(createWrite(schema, lease, createGrant(lease, 0)), true)),
                        _ -> {}));
        for (int seconds : List.of(5, 7, 14)) {
            simulator.schedule(seconds * SECOND_NANOS, () -> readLease(episode, true, true));
        }
    }

    private void readLease(Episode episode, boolean readsView, boolean hasGrantExpired) {
        sendRequest(
                "read",
                (database, schema) -> {
                    Table leases = Ledger.findLeases(schema);
                    Table table = readsView ? schema.getViewsOf(leases.id()).getFirst() : leases;
                    byte[] key = RowKeys.encodePartitionPrefix(table, List.of(Values.encodeInt(episode.firstLease)));
                    return database.read(Ledger.createRead(table, schema.version(), KeyRange.ofPrefix(key), true));
                },
                result -> {
                    episode.wasHidden |= result.rowCount() == 0;
                    episode.isRenewed |= hasGrantExpired && result.rowCount() > 0;
                    episode.checkRenewal();
                });
    }

    private void scheduleNearExpiry(Runnable request) {
        long leadNanos = simulator.drawDelayNanos(RACE_NANOS / 100, RACE_NANOS);
        simulator.schedule(Math.max(0, computeNanosToNextSecond() - leadNanos), request);
    }

    private long computeNanosToNextSecond() {
        return SECOND_NANOS - simulator.getNowNanos() % SECOND_NANOS;
    }

    private <T> void sendRequest(
            String name, BiFunction<Database, Schema, CompletableFuture<T>> request, Consumer<T> resultHandler) {
        Machine machine = cluster.drawMachine();
        Schema schema = machine.getMetadata().schema();
        Table leases = Ledger.findLeases(schema);
        if (!isStopped && clients.canSend(machine) && leases != null) {
            clients.send(
                    machine,
                    leases.id(),
                    "lease " + name,
                    database -> request.apply(database, schema),
                    resultHandler,
                    _ -> false);
        }
    }

    private static RowOperation createGrant(int lease, int ttlSeconds) {
        var owner = new RowOperation.Assignment(Ledger.OWNER, Values.encodeInt(lease));
        return new RowOperation.Upsert(List.of(), true, List.of(owner), List.of(), ttlSeconds);
    }

    /** It opens the row, and so stores an expiry. */
    private static PartitionWrite createEmptyUpdate(Schema schema, int lease) {
        return createWrite(schema, lease, new RowOperation.Upsert(List.of(), false, List.of()));
    }

    private static PartitionWrite requireLease(PartitionWrite write, boolean isExpected) {
        return write.withConditions(new Conditions(List.of(new Condition.RowExists(List.of(), isExpected)), List.of()));
    }

    private static PartitionWrite createWrite(Schema schema, int lease, RowOperation operation) {
        return new PartitionWrite(
                Ledger.findLeases(schema).id(),
                schema.version(),
                List.of(Values.encodeInt(lease)),
                List.of(operation),
                WriteTimestamp.NONE,
                true);
    }
}
