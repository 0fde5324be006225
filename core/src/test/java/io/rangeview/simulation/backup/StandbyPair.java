package io.rangeview.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.StandbyFiles;
import io.rangeview.backup.standby.StandbyControl;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A primary with a continuous backup, and a cluster with another range count at the same location. Their simulators advance together. */
final class StandbyPair {
    private static final Duration TICK = Duration.ofMillis(20);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final long MAX_LAG_MILLIS = 60_000;

    final ShipmentCluster primary;
    final ShipmentCluster standby;
    private Runnable tickAction = () -> {};

    StandbyPair(long seed, int standbyRangeCount) {
        primary = new ShipmentCluster(
                seed,
                new ClusterIdentity(new UUID(0, seed), "primary", 4, 1, 3),
                NodeOptions.DEFAULT,
                ShipmentCluster.LARGE_LOG_OPTIONS);
        standby = ShipmentCluster.createWithoutTable(
                seed + 1000, new ClusterIdentity(new UUID(1, seed), "standby", standbyRangeCount, 2, 3));
        standby.getCluster()
                .getBackupStorage()
                .shareFilesOf(primary.getCluster().getBackupStorage());
        primary.createView(ShipmentCluster.DRIVER_VIEW);
        primary.writeRows(primary.getMachine(0), 40, 1, 2000);
        ArchiveFixtures.startArchive(primary);
    }

    /** {@code action} runs every 20 ms of simulated time. */
    void setTickAction(Runnable action) {
        tickAction = action;
    }

    void startStandby() {
        runRequest(standby, control -> control.startStandby(ArchiveFixtures.LOCATION, MAX_LAG_MILLIS));
        waitUntilApplied();
    }

    void waitUntilApplied() {
        long nowMicros = ArchiveFixtures.getTimeMicros(primary);
        waitUntil(() -> getState().position().timeMicros() >= nowMicros);
    }

    void fencePrimary() {
        StandbyFiles.Fence fence = runRequest(primary, StandbyControl::startFence);
        while (!runRequest(primary, control -> control.advanceFence(fence))) {
            runFor(Duration.ofMillis(500));
        }
    }

    /** Returns the time whose state the standby has. */
    long promoteStandby(boolean acceptsDataLoss) {
        while (!runRequest(standby, control -> control.requestPromotion(acceptsDataLoss))) {
            runFor(Duration.ofMillis(500));
        }
        waitUntil(() -> getState().phase() == StandbyState.Phase.PROMOTED);
        runFor(Duration.ofSeconds(1));
        return getState().position().timeMicros();
    }

    StandbyState getState() {
        return StandbyState.findState(BackupFixtures.getMetadata(standby).jobs());
    }

    <T> T runRequest(ShipmentCluster cluster, Function<StandbyControl, CompletableFuture<T>> request) {
        CompletableFuture<T> future = cluster.call(
                cluster.getMachine(0),
                node -> request.apply(new StandbyControl(
                        node.getDatabase(), cluster.getCluster().getBackupStorage(), CommandOrigin.INTERNAL)));
        waitUntil(future::isDone);
        return future.join();
    }

    void runFor(Duration duration) {
        long endNanos = getNowNanos() + duration.toNanos();
        waitUntil(() -> getNowNanos() >= endNanos);
    }

    void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = getNowNanos() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            long endNanos = getNowNanos() + TICK.toNanos();
            assertThat(endNanos)
                    .as(() -> "the standby's state is " + getState())
                    .isLessThan(deadlineNanos);
            tickAction.run();
            for (ShipmentCluster cluster : List.of(primary, standby)) {
                cluster.runFor(
                        Duration.ofNanos(endNanos - cluster.getSimulator().getNowNanos()));
            }
        }
    }

    private long getNowNanos() {
        return Math.max(
                primary.getSimulator().getNowNanos(), standby.getSimulator().getNowNanos());
    }
}
