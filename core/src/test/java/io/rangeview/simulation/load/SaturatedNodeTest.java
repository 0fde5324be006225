package io.rangeview.simulation.load;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.coordinator.admission.BulkWindow;
import io.rangeview.request.RowOperation;
import io.rangeview.simulation.backup.BackupFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose one simulated core is so slow that a few hundred writes a second saturate it. All times are simulated. */
final class SaturatedNodeTest {
    private static final int SEED_COUNT = 30;
    private static final int RANGE_COUNT = 8;
    private static final int COST_FACTOR = 300;
    private static final int WRITER_COUNT = 128;
    private static final Duration READ_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    private int writeCount;
    private int failureCount;
    private int runningWriteCount;

    @Test
    void serialViewReadsAreAnsweredDuringABulkLoadWithinItsWindow() {
        ShipmentCluster cluster = createCluster(1, RANGE_COUNT, COST_FACTOR);
        fillWindow(cluster, new BulkWindow(), 32, 20);
        cluster.runFor(Duration.ofSeconds(1));

        readView(cluster, Duration.ofSeconds(20), true);

        assertThat(failureCount).as("failed view reads and writes").isZero();
        assertThat(writeCount).isGreaterThan(32);
    }

    @Test
    void serialViewReadsAreAnsweredDuringABulkLoad() {
        ShipmentCluster cluster = createCluster(1, RANGE_COUNT, COST_FACTOR);
        startWriters(cluster, 32, 20);

        readView(cluster, Duration.ofSeconds(20), true);

        assertThat(failureCount).as("failed view reads").isZero();
    }

    @Test
    void viewReadsAreAnsweredIfANodeDiesWhileAnotherIsSlow() {
        ShipmentCluster cluster = createCluster(1, RANGE_COUNT, COST_FACTOR / 10);
        cluster.getMachine(1).getProcess().getProcessor().setCostFactor(COST_FACTOR);
        startWriters(cluster, WRITER_COUNT, 5);

        cluster.getMachine(2).getProcess().kill();
        readView(cluster, Duration.ofSeconds(20), false);

        assertThat(failureCount).as("failed view reads").isZero();
    }

    @Test
    void viewReadsAreAnsweredDuringAndAfterThePartitionOfOneNode() {
        for (int seed = 1; seed <= SEED_COUNT && failureCount == 0; seed++) {
            ShipmentCluster cluster = createCluster(seed, RANGE_COUNT, COST_FACTOR - 20);
            startWriters(cluster, WRITER_COUNT, 1);

            cluster.getCluster().getNetwork().isolate(cluster.getMachine(2).getAddress());
            readView(cluster, Duration.ofSeconds(10), false);
            cluster.getCluster().getNetwork().healPartitions();
            readView(cluster, Duration.ofSeconds(10), false);
        }

        assertThat(failureCount).as("failed view reads").isZero();
    }

    @Test
    void writesSucceedAsTheBuildOfManyRangesStarts() {
        ShipmentCluster cluster = createCluster(1, 512, COST_FACTOR * 2 / 3);
        Machine machine = cluster.getMachine(0);

        machine.callNode(
                node -> node.getDatabase().changeSchema(schema -> schema.withTable(Shipments.createDepotView(3))));
        writeUntilJobsEnd(cluster);

        assertThat(failureCount).as("failed writes").isZero();
    }

    @Test
    void writesSucceedAsABusyNodeDies() {
        // Only in a few seeds does the election coincide with the loss of the connections.
        for (int seed = 1; seed <= 100; seed++) {
            ShipmentCluster cluster = createCluster(seed, RANGE_COUNT, COST_FACTOR / 5);

            cluster.getMachine(2).crash();
            writeSteadily(cluster, 2);

            assertThat(failureCount).as("failed writes").isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void writesSucceedWhileAColdNodeReturns(int seed) {
        ShipmentCluster cluster = createCluster(seed, RANGE_COUNT, COST_FACTOR / 5);
        Machine returningMachine = cluster.getMachine(2);
        returningMachine.crash();
        writeSteadily(cluster, 2);
        assertThat(failureCount).as("failures during the outage").isZero();

        returningMachine.start();
        returningMachine.getProcess().getProcessor().setCostFactor(COST_FACTOR);
        writeSteadily(cluster, 2);

        assertThat(failureCount).as("failed writes").isZero();
    }

    @Test
    void writesSucceedAsTheRestoreOfManyRangesStarts() {
        ShipmentCluster cluster = createCluster(1, 512, 0);
        BackupFixtures.completeJob(cluster, JobKind.BACKUP, BackupFixtures.WHOLE_BACKUP);
        cluster.getCluster().setCostFactor(COST_FACTOR * 2 / 3);
        writeSlowly(cluster);
        assertThat(failureCount).as("failures before the restore").isZero();

        cluster.getMachine(0)
                .callNode(node -> node.getMetadataService()
                        .submit(new MetadataCommand.StartJob(JobSpecification.createBackupJob(
                                JobKind.RESTORE, cluster.getRangeCount(), BackupFixtures.TABLE_COPY, false))));
        writeSlowly(cluster);

        assertThat(failureCount).as("failed writes").isZero();
    }

    @Test
    @ExpectedFailure(message = "[failed writes]")
    void writesSucceedIfAColdClusterGetsItsLoadAtOnce() {
        writeSteadily(createCluster(1, RANGE_COUNT, COST_FACTOR / 5), 3);
        assertThat(failureCount).as("failures of the warm cluster").isZero();

        writeSteadily(createCluster(1, RANGE_COUNT, COST_FACTOR), 3);

        assertThat(failureCount).as("failed writes").isZero();
    }

    @Test
    void aColdClusterThatGetsTwiceItsCapacityAtOnceKeepsAcknowledgingWrites() {
        ShipmentCluster cluster = createCluster(1, RANGE_COUNT, COST_FACTOR / 2);

        writeSteadily(cluster, 3);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(writeCount - failureCount).as("acknowledged writes").isGreaterThan(writeCount * 3 / 10);
    }

    private void writeUntilJobsEnd(ShipmentCluster cluster) {
        for (int round = 0; round == 0 || (round < 10 && !hasFinishedJobs(cluster)); round++) {
            writeSlowly(cluster);
        }
        assertThat(hasFinishedJobs(cluster)).isTrue();
    }

    private static boolean hasFinishedJobs(ShipmentCluster cluster) {
        return cluster.getMachine(0).getMetadata().jobs().stream().allMatch(job -> job.state() == JobState.DONE);
    }

    /** Sends 10 writes a second for 20 s. */
    private void writeSlowly(ShipmentCluster cluster) {
        for (int id = 0; id < 200; id++) {
            countFailure(cluster.startWrite(cluster.getMachine(0), id, List.of(createUpsert(0, id, 10))));
            cluster.runFor(Duration.ofMillis(100));
        }
    }

    /** Sends 1,000 writes a second for 5 s, through the first {@code machineCount} machines. */
    private void writeSteadily(ShipmentCluster cluster, int machineCount) {
        for (int id = 0; id < 5000; id++) {
            countFailure(cluster.startWrite(
                    cluster.getMachine(id % machineCount), id % 500, List.of(createUpsert(0, writeCount++, 500))));
            cluster.runFor(Duration.ofMillis(1));
        }
    }

    private static ShipmentCluster createCluster(int seed, int rangeCount, int costFactor) {
        ShipmentCluster cluster = new ShipmentCluster(seed, 3, rangeCount);
        cluster.createView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getCluster().setCostFactor(costFactor);
        return cluster;
    }

    private void startWriters(ShipmentCluster cluster, int writerCount, int rowsPerWrite) {
        for (int index = 0; index < writerCount; index++) {
            writeRepeatedly(cluster, rowsPerWrite);
        }
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void writeRepeatedly(ShipmentCluster cluster, int rowsPerWrite) {
        int number = writeCount++;
        List<RowOperation> upserts = IntStream.range(0, rowsPerWrite)
                .mapToObj(stop -> createUpsert(stop, number + stop, 500))
                .toList();
        cluster.startWrite(cluster.getMachine(0), number % 500, upserts)
                .whenComplete((_, failure) -> cluster.getSimulator()
                        .schedule(
                                failure == null ? 0 : RETRY_DELAY.toNanos(),
                                () -> writeRepeatedly(cluster, rowsPerWrite)));
    }

    private void fillWindow(ShipmentCluster cluster, BulkWindow window, int writerCount, int rowsPerWrite) {
        while (runningWriteCount < writerCount && runningWriteCount * rowsPerWrite < window.getSize()) {
            runningWriteCount++;
            int number = writeCount++;
            long startNanos = cluster.getSimulator().getNowNanos();
            CompletableFuture<?> write = cluster.startWrite(
                    cluster.getMachine(0),
                    number % 500,
                    IntStream.range(0, rowsPerWrite)
                            .mapToObj(stop -> createUpsert(stop, number + stop, 500))
                            .toList());
            countFailure(write.whenComplete((_, _) -> {
                runningWriteCount--;
                window.recordRequest(rowsPerWrite, cluster.getSimulator().getNowNanos() - startNanos, false, true);
                cluster.getSimulator().schedule(0, () -> fillWindow(cluster, window, writerCount, rowsPerWrite));
            }));
        }
    }

    private void readView(ShipmentCluster cluster, Duration duration, boolean isSerial) {
        for (int index = 0; index < duration.dividedBy(READ_INTERVAL); index++) {
            countFailure(cluster.startRead(cluster.getMachine(0), DRIVER_VIEW, index % RANGE_COUNT, isSerial));
            cluster.runFor(READ_INTERVAL);
        }
    }

    private void countFailure(CompletableFuture<?> request) {
        request.whenComplete((_, failure) -> failureCount += failure == null ? 0 : 1);
    }
}
