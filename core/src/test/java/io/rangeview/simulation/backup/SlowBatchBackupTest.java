package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.TABLE_COPY;
import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.completeJob;
import static io.rangeview.simulation.backup.BackupFixtures.createWrite;
import static io.rangeview.simulation.backup.BackupFixtures.findJob;
import static io.rangeview.simulation.backup.BackupFixtures.listRows;
import static io.rangeview.simulation.backup.BackupFixtures.startJob;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.edit.PartitionEditor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SlowBatchBackupTest {
    @ParameterizedTest(name = "with schema changes: {0}")
    @ValueSource(booleans = {false, true})
    void backupEndsWhileBatchesTakeLongerThanTheFirstHold(boolean hasSchemaChanges) {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 4);
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(100).toNanos()));

        long jobId = startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        for (int batch = 0; batch < 2_000 && !findJob(cluster, jobId).state().isTerminal(); batch++) {
            if (hasSchemaChanges && batch % 80 == 0) {
                var keyspace = new Keyspace("keyspace" + batch, Map.of(), true);
                cluster.getMachine(0)
                        .callNode(node -> node.getDatabase()
                                .changeSchema(schema -> schema.withContent(
                                        Stream.concat(schema.keyspaces().stream(), Stream.of(keyspace))
                                                .toList(),
                                        schema.tables())));
            }
            var parts = List.of(
                    createWrite(cluster, Shipments.TABLE, 2 * batch, batch, WriteTimestamp.NONE),
                    createWrite(cluster, Shipments.TABLE, 2 * batch + 1, batch, WriteTimestamp.NONE));
            var _ = cluster.call(
                    cluster.getMachine(batch % 3), node -> node.getDatabase().writeBatch(parts));
            cluster.runFor(Duration.ofMillis(30));
        }

        assertThat(findJob(cluster, jobId).state()).isEqualTo(JobState.DONE);
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(1).toNanos()));
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);
        Map<Integer, Long> partCountsByBatch =
                ShipmentCluster.listValues(listRows(cluster, "copy"), Shipments.DRIVER).stream()
                        .collect(Collectors.groupingBy(batch -> batch, Collectors.counting()));
        assertThat(partCountsByBatch.values()).containsOnly(2L);
    }

    @Test
    void backupDoesNotWaitForTheDeleteStepsOfAnAppliedBatch() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 4);
        int stepRowCount = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY;
        for (int step = 0; step < 100; step++) {
            cluster.waitFor(cluster.startWrite(
                    cluster.getMachine(0),
                    0,
                    IntStream.range(step * stepRowCount, (step + 1) * stepRowCount)
                            .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, 1))
                            .toList()));
        }
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(100).toNanos()));
        var deletion = new PartitionWrite(
                Shipments.TABLE.id(),
                BackupFixtures.getMetadata(cluster).schema().version(),
                List.of(Values.encodeInt(0)),
                List.of(new RowOperation.DeleteRow(List.of())),
                WriteTimestamp.NONE,
                true);
        var parts = List.of(createWrite(cluster, Shipments.TABLE, 1, 2, WriteTimestamp.NONE), deletion);
        var _ = cluster.call(cluster.getMachine(0), node -> node.getDatabase().writeBatch(parts));
        cluster.runFor(Duration.ofSeconds(1));

        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);

        assertThat(cluster.listRows(Shipments.TABLE).size())
                .as("stored rows at the end of the backup")
                .isGreaterThan(1);
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);
        assertThat(ShipmentCluster.listValues(listRows(cluster, "copy"), Shipments.DRIVER))
                .containsExactly(2);
    }
}
