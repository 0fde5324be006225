package io.rangeview.simulation.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.node.Node;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas of one range lack a row, and a dry run has marked them as drifted. */
final class ConditionAfterDryRunTest {
    private static final List<byte[]> KEY = List.of(Values.encodeInt(0));
    private static final List<RowOperation> INSERT = List.of(ShipmentCluster.createUpsert(0, 1, 10));

    @Test
    void conditionIsNotAnsweredFromTheMarkedReplica() {
        ScriptedCluster cluster = createCluster(1);
        markReplicas(cluster, IntStream.of(0));
        assertThatThrownBy(() -> cluster.countRows(0, Shipments.TABLE)).hasCauseInstanceOf(RequestException.class);

        assertThatThrownBy(() -> insertIfAbsent(cluster)).hasMessageContaining("a dry run has found drift");
        cluster.write(Shipments.TABLE, List.of(Values.encodeInt(1)), INSERT);
    }

    /** @param intactOffset the index of the intact replica, relative to the leader's */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void twoMarkedReplicasDoNotOutvoteTheIntactOne(int intactOffset) {
        ScriptedCluster cluster = createCluster(3);
        int intactIndex = (cluster.findLeaderIndex() + intactOffset) % 3;
        markReplicas(cluster, IntStream.range(0, 3).filter(index -> index != intactIndex));

        boolean isApplied =
                cluster.callNode(0, node -> startInsertIfAbsent(node).exceptionally(_ -> false));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(isApplied).as("insert of the existing row is applied").isFalse();
        assertThat(cluster.getMachine(intactIndex).getStatus().counters()).containsEntry("drifted_base_replicas", 0L);
        assertThat(insertIfAbsent(cluster)).as("retry is applied").isFalse();
        for (int index = 0; index < 3; index++) {
            assertThat(cluster.countRows(index, Shipments.TABLE)).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void twoMarkedReplicasDoNotOutvoteTheIntactOneAfterAPlainWrite(int intactOffset) {
        ScriptedCluster cluster = createCluster(3);
        int intactIndex = (cluster.findLeaderIndex() + intactOffset) % 3;
        markReplicas(cluster, IntStream.range(0, 3).filter(index -> index != intactIndex));
        var assignment = new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(2));
        var update = new PartitionWrite(
                Shipments.TABLE.id(),
                1,
                KEY,
                List.of(new RowOperation.Upsert(KEY, false, List.of(assignment))),
                WriteTimestamp.NONE,
                true);

        cluster.callNode(0, node -> node.getDatabase().write(update).handle((_, _) -> true));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getMachine(intactIndex).getStatus().counters())
                .as("counters of the intact replica")
                .containsEntry("drifted_base_replicas", 0L);
        for (int index = 0; index < 3; index++) {
            assertThat(cluster.countRows(index, Shipments.TABLE)).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneMarkedReplicaOfThreeFailsNoCondition(int markedOffset) {
        ScriptedCluster cluster = createCluster(3);
        markReplicas(cluster, IntStream.of((cluster.findLeaderIndex() + markedOffset) % 3));

        assertThat(insertIfAbsent(cluster))
                .as("insert of the existing row is applied")
                .isFalse();
    }

    @Test
    void conditionFailsIfEveryReplicaIsMarked() {
        ScriptedCluster cluster = createCluster(3);
        markReplicas(cluster, IntStream.range(0, 3));

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> insertIfAbsent(cluster)).hasCauseInstanceOf(RequestException.class);
            cluster.runFor(Duration.ofSeconds(20));
        }
    }

    private static ScriptedCluster createCluster(int nodeCount) {
        ScriptedCluster cluster = new ScriptedCluster(nodeCount, 1, Duration.ofDays(1), List.of(Shipments.TABLE));
        cluster.write(Shipments.TABLE, KEY, INSERT);
        cluster.runFor(Duration.ofSeconds(10));
        return cluster;
    }

    private static void markReplicas(ScriptedCluster cluster, IntStream machineIndexes) {
        cluster.allowDrift();
        for (Machine machine : machineIndexes.mapToObj(cluster::getMachine).toList()) {
            DriftInjector.damageRows(
                    machine.getDisk().getBaseStore(),
                    machine.getDisk().getViewStore(),
                    machine.getMetadata(),
                    Shipments.TABLE,
                    DriftKind.MISSING,
                    1);
        }
        var dryRun = new MetadataCommand.StartJob(
                new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, 0, true));
        long jobId = cluster.callNode(0, node -> node.getMetadataService().submit(dryRun))
                .jobId();
        cluster.waitUntil(
                "the dry run has ended",
                Duration.ofSeconds(20),
                () -> cluster.getMachine(0).getMetadata().findJob(jobId).state().isTerminal());
    }

    private static boolean insertIfAbsent(ScriptedCluster cluster) {
        return cluster.callNode(0, ConditionAfterDryRunTest::startInsertIfAbsent);
    }

    private static CompletableFuture<Boolean> startInsertIfAbsent(Node node) {
        PartitionWrite write = new PartitionWrite(Shipments.TABLE.id(), 1, KEY, INSERT, WriteTimestamp.NONE, true)
                .withConditions(new Conditions(List.of(new Condition.RowExists(KEY, false)), List.of()));
        return node.getDatabase().writeIf(write).thenApply(result -> result.isApplied());
    }
}
