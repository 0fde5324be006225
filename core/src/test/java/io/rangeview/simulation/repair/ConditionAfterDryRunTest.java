package io.rangeview.simulation.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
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
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The only replica lacks a row, and a dry run has marked it as drifted. */
final class ConditionAfterDryRunTest {
    private static final List<byte[]> KEY = List.of(Values.encodeInt(0));

    private final ScriptedCluster cluster = new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE));
    private final Machine machine = cluster.getMachine(0);

    @Test
    @ExpectedFailure(message = "[insert of the existing row is applied]")
    void conditionIsNotAnsweredFromTheMarkedReplica() {
        List<RowOperation> insert = List.of(ShipmentCluster.createUpsert(0, 1, 10));
        cluster.write(Shipments.TABLE, KEY, insert);
        cluster.runFor(Duration.ofSeconds(2));
        cluster.allowDrift();
        DriftInjector.damageRows(
                machine.getDisk().getBaseStore(),
                machine.getDisk().getViewStore(),
                machine.getMetadata(),
                Shipments.TABLE,
                DriftKind.MISSING,
                1);
        var dryRun = new MetadataCommand.StartJob(
                new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, 0, true));
        long jobId = cluster.callNode(0, node -> node.getMetadataService().submit(dryRun))
                .jobId();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(machine.getMetadata().findJob(jobId).state().isTerminal()).isTrue();
        assertThatThrownBy(() -> cluster.countRows(0, Shipments.TABLE)).hasCauseInstanceOf(RequestException.class);
        PartitionWrite write = new PartitionWrite(Shipments.TABLE.id(), 1, KEY, insert, WriteTimestamp.NONE, true)
                .withConditions(new Conditions(List.of(new Condition.RowExists(KEY, false)), List.of()));

        boolean isApplied = cluster.callNode(
                0,
                node -> node.getDatabase()
                        .writeIf(write)
                        .handle((result, failure) -> failure == null && result.isApplied()));

        assertThat(isApplied).as("insert of the existing row is applied").isFalse();
    }
}
