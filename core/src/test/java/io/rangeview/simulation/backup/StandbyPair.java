package io.rangeview.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.StandbyFiles;
import io.rangeview.backup.standby.StandbyControl;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.coordinator.ClusterDatabase;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.WriteKind;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.command.StandbyImages;
import io.rangeview.table.row.RowMutation;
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
        this(
                new ShipmentCluster(
                        seed,
                        new ClusterIdentity(new UUID(0, seed), "primary", 4, 1, 3),
                        NodeOptions.DEFAULT,
                        ShipmentCluster.LARGE_LOG_OPTIONS),
                ShipmentCluster.createWithoutTable(
                        seed + 1000, new ClusterIdentity(new UUID(1, seed), "standby", standbyRangeCount, 2, 3)));
    }

    /** It fills {@code primary} and starts its archive, unless it has one. */
    StandbyPair(ShipmentCluster primary, ShipmentCluster standby) {
        this.primary = primary;
        this.standby = standby;
        standby.getCluster()
                .getBackupStorage()
                .shareFilesOf(primary.getCluster().getBackupStorage());
        if (BackupFixtures.getMetadata(primary).findArchiveJob() == null) {
            primary.createView(ShipmentCluster.DRIVER_VIEW);
            primary.writeRows(primary.getMachine(0), 40, 1, 2000);
            ArchiveFixtures.startArchive(primary);
        }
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
        while (!runRequest(standby, control -> control.requestPromotion(acceptsDataLoss, getNowNanos()))) {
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
        CompletableFuture<T> future = startRequest(cluster, request);
        waitUntil(future::isDone);
        return future.join();
    }

    static <T> CompletableFuture<T> startRequest(
            ShipmentCluster cluster, Function<StandbyControl, CompletableFuture<T>> request) {
        return cluster.call(
                cluster.getMachine(0),
                node -> request.apply(new StandbyControl(
                        node.getDatabase(), cluster.getCluster().getBackupStorage(), CommandOrigin.INTERNAL)));
    }

    void assertEqualRows() {
        assertThat(BackupFixtures.describeRows(standby, "shipments"))
                .isNotEmpty()
                .isEqualTo(BackupFixtures.describeRows(primary, "shipments"));
        standby.assertViewEqualsBase();
    }

    /** Stops the archive, runs {@code action}, and starts another archive. */
    void causeGap(Runnable action) {
        long archiveJobId = BackupFixtures.getMetadata(primary).findArchiveJob().id();
        BackupFixtures.submitCommand(primary, new MetadataCommand.SetJobState(archiveJobId, JobState.CANCELLED));
        runFor(Duration.ofSeconds(15));
        action.run();
        BackupFixtures.startJob(
                primary, JobKind.ARCHIVE, BackupOptions.createForBackup(ArchiveFixtures.LOCATION, "", 0));
    }

    /** Deletes the standby's first row of partition {@code id} with an image of {@code epoch}, as a stale driver or a loss would. */
    void deleteStandbyRow(int id, long epoch) {
        byte[] key = RowKeys.encodeRowKey(Shipments.TABLE, List.of(Values.encodeInt(id)), List.of(Values.encodeInt(0)));
        int range = BackupFixtures.getMetadata(standby).getLayout().getRange(RowKeys.getToken(key));
        var images =
                new StandbyImages(epoch, List.of(RowMutation.createDelete(key, List.of())), null, List.of(), List.of());
        standby.waitFor(standby.call(
                standby.getMachine(0),
                node -> ((ClusterDatabase) node.getDatabase())
                        .writeRestoredRows(range, new EncodedWrite(WriteKind.STANDBY_IMAGES, 0, images.toBytes()))
                        .thenApply(_ -> true)));
    }

    ReadResult readStandbyRows() {
        return standby.waitFor(standby.startRead(standby.getMachine(0), Shipments.TABLE, 0, false));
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
