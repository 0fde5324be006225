package io.rangeview.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.node.Node;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator's and the leader's share in ordering logged batches. A failed batch fails the test. */
final class ConcurrentBatchTest {

    private static final long RESEND_HASH = 77;
    private static final List<byte[]> STOP = List.of(Values.encodeInt(0));
    private static final RowOperation INSERTION = new RowOperation.Upsert(STOP, true, List.of());
    private static final RowOperation DELETION = new RowOperation.DeleteRow(STOP);

    private final ScriptedCluster cluster = new ScriptedCluster(3, Duration.ofDays(1), List.of(Shipments.TABLE));

    @Test
    void laterBatchWinsDespiteALowerTimestamp() {
        cluster.callNode(0, node -> node.getDatabase().writeBatch(createBatch(9, DELETION, DELETION)));
        cluster.callNode(1, node -> node.getDatabase().writeBatch(createBatch(1, INSERTION, INSERTION)));

        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void refusedBatchDelaysNoOtherBatch(int coordinatorIndex) {

        PartitionWrite writeToMissingTable =
                new PartitionWrite(Shipments.TABLE.id() - 1, 1, STOP, List.of(INSERTION), WriteTimestamp.NONE, false);
        List<PartitionWrite> refusedBatch = List.of(createBatch(1, DELETION).getFirst(), writeToMissingTable);
        Throwable failure = cluster.callNode(
                coordinatorIndex,
                node -> node.getDatabase().writeBatch(refusedBatch).handle((_, cause) -> cause));
        cluster.callNode(1, node -> node.getDatabase().writeBatch(createBatch(2, INSERTION, INSERTION)));

        assertThat(failure).hasCauseInstanceOf(RequestException.class);
        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(2);
    }

    @Test
    void batchesOfOneClientThatArriveInReverseOrderTakeEffectInItsOrder() {
        int batchCount = 60;

        cluster.callNode(
                0,
                node -> CompletableFuture.allOf(IntStream.range(0, batchCount)
                        .mapToObj(index -> {
                            RowOperation operation = index == 0 ? DELETION : INSERTION;
                            return createBatch(1, operation, operation).stream()
                                    .map(write -> write.withTimestamp(
                                            write.timestamp().withMicros(batchCount - index)))
                                    .toList();
                        })
                        .map(node.getDatabase()::writeBatch)
                        .toArray(CompletableFuture<?>[]::new)));

        assertThat(cluster.countRows(0, Shipments.TABLE)).isZero();
    }

    @Test
    void secondAttemptOfAnAppliedBatchIsNotReportedAsNotApplied() {
        List<PartitionWrite> batch = createBatch(1, INSERTION, INSERTION).stream()
                .map(write -> write.toBatchPart(write.timestamp().withIssueTime(IssueTime.UNKNOWN)))
                .toList();
        cluster.callNode(0, node -> node.getDatabase().writeBatch(batch));
        cluster.callNode(1, node -> node.getDatabase().writeBatch(createBatch(2, DELETION)));

        Throwable failure =
                cluster.callNode(2, node -> node.getDatabase().writeBatch(batch).handle((_, cause) -> cause));

        assertThat(failure).cause().extracting("kind").isEqualTo(RequestException.Kind.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondAttemptOfAnAppliedBatchDelaysNoOtherBatch(boolean failsCheck) {
        List<PartitionWrite> batch = createBatch(1, DELETION, DELETION).stream()
                .map(write -> new PartitionWrite(
                        write.tableId(),
                        write.schemaVersion(),
                        write.partitionKey(),
                        write.operations(),
                        write.timestamp().withIssueTime(IssueTime.UNKNOWN),
                        false,
                        null,
                        RESEND_HASH,
                        null,
                        0))
                .toList();
        cluster.callNode(0, node -> node.getDatabase().writeBatch(batch));
        if (failsCheck) {
            cluster.callNode(1, node -> node.getDatabase().writeBatch(createBatch(2, INSERTION)));
        }

        Throwable failure =
                cluster.callNode(2, node -> node.getDatabase().writeBatch(batch).handle((_, cause) -> cause));
        assertThat(failure)
                .cause()
                .hasMessage(RequestException.createEarlierAttempt().getMessage());
        cluster.callNode(1, node -> node.getDatabase().writeBatch(createBatch(9, INSERTION, INSERTION)));

        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(2);
    }

    @Test
    void delayedBatchThatWouldLoseToAnotherClientIsAppliedNowhere() {
        Throwable failure = sendDelayedBatch();

        if (failure != null) {
            assertThat(failure.getCause())
                    .isInstanceOfSatisfying(
                            RequestException.class,
                            refusal -> assertThat(refusal.getKind()).isEqualTo(RequestException.Kind.INVALID));
        }
        assertThat(cluster.countRows(0, Shipments.TABLE)).isZero();
    }

    @Test
    @ExpectedFailure(message = "[failure of the delayed batch]")
    void delayedBatchThatLosesInOnePartitionLosesInAll() {
        assertThat(sendDelayedBatch()).as("failure of the delayed batch").isNull();
    }

    @Test
    void burstWithMoreBatchesThanDeliverySlotsFinishes() {
        runBurst(150);
    }

    @Test
    void burstOfHundredsOfConflictingBatchesFinishesInTime() {
        runBurst(900);
    }

    @Test
    void burstOfHundredsOfConflictingBatchesFinishesInTimeOnSlowNodes() {
        cluster.getCluster().setCostFactor(60);
        runBurst(300);
    }

    private void runBurst(int batchCount) {
        List<Integer> timestamps =
                new ArrayList<>(IntStream.rangeClosed(1, batchCount).boxed().toList());
        Collections.shuffle(timestamps, new Random(1));

        cluster.callNode(
                0,
                node -> CompletableFuture.allOf(timestamps.stream()
                        .map(timestamp -> {
                            // Deletions of a range conflict, and cover nothing.
                            List<RowOperation> deletions = IntStream.range(0, 2)
                                    .<RowOperation>mapToObj(id -> new RowOperation.DeleteRange(
                                            RowKeys.getClusteredRowKeys(RowKeys.encodePartitionPrefix(
                                                    Shipments.TABLE, List.of(Values.encodeInt(id))))))
                                    .toList();
                            return createBatch(timestamp, deletions.toArray(RowOperation[]::new));
                        })
                        .map(node.getDatabase()::writeBatch)
                        .toArray(CompletableFuture<?>[]::new)));
        cluster.callNode(0, node -> node.getDatabase().writeBatch(createBatch(999, INSERTION, INSERTION)));

        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(2);
    }

    /** Some delay stops the coordinator between the checks of its batch and the logging. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchOfAStoppedCoordinatorFailsNoOtherBatch(boolean isCrash) {
        for (int delayMicros = 250; delayMicros <= 8000; delayMicros += 250) {
            Machine machine = cluster.getMachine(2);
            List<PartitionWrite> firstBatch = createBatch(delayMicros, DELETION, DELETION);
            List<PartitionWrite> secondBatch = createBatch(delayMicros + 1, INSERTION, INSERTION);
            CompletableFuture<Node> coordinator = new CompletableFuture<>();
            CompletableFuture<Void> firstResult =
                    coordinator.thenCompose(node -> node.getDatabase().writeBatch(firstBatch));
            machine.callNode(coordinator::complete);
            cluster.runFor(Duration.of(delayMicros, ChronoUnit.MICROS));
            if (isCrash) {
                machine.crash();
            } else {
                machine.getProcess().pause();
            }

            long startNanos = cluster.getCluster().getSimulator().getNowNanos();
            cluster.callNode(0, node -> node.getDatabase().writeBatch(secondBatch));
            assertThat(Duration.ofNanos(cluster.getCluster().getSimulator().getNowNanos() - startNanos))
                    .isLessThan(Duration.ofMillis(1500));

            if (isCrash) {
                cluster.startMachine(machine);
            } else {
                machine.getProcess().resume();
            }
            cluster.waitUntilServing();
            cluster.runFor(Duration.ofSeconds(5));
            if (!isCrash) {
                assertThat(firstResult).isCompleted();
            }
            assertThat(cluster.countRows(0, Shipments.TABLE)).isIn(0, 2);
        }
    }

    /** Returns a batch with one partition for each operation. Each timestamp has its own writer. */
    private static List<PartitionWrite> createBatch(long timestampMicros, RowOperation... operations) {
        return IntStream.range(0, operations.length)
                .mapToObj(id -> new PartitionWrite(
                        Shipments.TABLE.id(),
                        1,
                        List.of(Values.encodeInt(id)),
                        List.of(operations[id]),
                        WriteTimestamp.ofDriver(timestampMicros, timestampMicros),
                        false))
                .toList();
    }

    private Throwable sendDelayedBatch() {
        List<PartitionWrite> delayedBatch = createBatch(1, INSERTION, INSERTION);
        WriteTimestamp laterTimestamp = delayedBatch.getFirst().timestamp().withMicros(2);
        List<PartitionWrite> laterBatch = createBatch(2, DELETION, DELETION, DELETION).stream()
                .skip(1)
                .map(write -> write.toBatchPart(laterTimestamp))
                .toList();
        cluster.callNode(0, node -> node.getDatabase().writeBatch(laterBatch));
        cluster.callNode(1, node -> node.getDatabase().writeBatch(createBatch(3, DELETION, DELETION)));
        return cluster.callNode(
                2, node -> node.getDatabase().writeBatch(delayedBatch).handle((_, cause) -> cause));
    }
}
