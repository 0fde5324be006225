package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.cluster.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.cluster.BackupFixtures.awaitJob;
import static io.rangeview.simulation.cluster.BackupFixtures.changeSchema;
import static io.rangeview.simulation.cluster.BackupFixtures.getFiles;
import static io.rangeview.simulation.cluster.BackupFixtures.getMetadata;
import static io.rangeview.simulation.cluster.BackupFixtures.startJob;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.LayerMerger;
import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.RetainedBytes;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one task of a restore holds, of which a node runs four at once. */
final class RestoreMemoryTest {
    private static final int CELL_BYTES = 1 << 20;
    /** The largest client request of a node with the default {@code memory}, rounded up. */
    private static final int MAX_REQUEST_BYTES = 7 << 20;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);

    @Test
    @ExpectedFailure(message = "[bytes that the merge retains]")
    void mergeOfManyLayersWithLargeRowsIsBounded() {
        BackupOptions options = WHOLE_BACKUP;
        for (int number = 0; number < 24; number++) {
            cluster.writeRows(cluster.getMachine(0), 1, number, CELL_BYTES - number);
            options = new BackupOptions(options.location(), "backup" + number, null, null, false);
            runJob(JobKind.BACKUP, options);
        }
        String name = Manifest.getFileName(options.backupName());
        Manifest manifest = BackupFile.decodeJson(name, getFiles(cluster).get(name), Manifest.class);

        LayerMerger merger = LayerMerger.createForRows(manifest.ranges().getFirst());
        while (merger.findRequiredFile() != null) {
            merger.addFile(getFiles(cluster).get(merger.findRequiredFile()));
        }

        assertThat(RetainedBytes.countArrayBytes(merger))
                .as("bytes that the merge retains")
                .isLessThan(NodeOptions.DEFAULT.queueBytes());
    }

    @Test
    @ExpectedFailure(message = "[largest Raft message]")
    void rowOfManyLargeCellsIsRestoredInEntriesThatAClientCouldSend() {
        List<Column> cells = IntStream.range(10, 20)
                .mapToObj(id -> new Column(id, "photo" + id, ScalarType.BLOB, ColumnKind.REGULAR, false))
                .toList();
        Table table = new Table(
                2, Shipments.KEYSPACE, "photos", Shipments.TABLE.partitionKey(), List.of(), cells, Map.of(), null);
        changeSchema(cluster, getMetadata(cluster).schema().withTable(table));
        LongSummaryStatistics messageBytes = new LongSummaryStatistics();
        cluster.getCluster().getNetwork().setFilter((_, _, channel, message) -> {
            messageBytes.accept(channel == Channel.RAFT ? message.length : 0);
            return false;
        });
        for (Column cell : cells) {
            RowOperation upsert = new RowOperation.Upsert(
                    List.of(), true, List.of(new RowOperation.Assignment(cell.id(), new byte[CELL_BYTES])));
            PartitionWrite write = new PartitionWrite(
                    table.id(),
                    getMetadata(cluster).schema().version(),
                    List.of(Values.encodeInt(1)),
                    List.of(upsert),
                    WriteTimestamp.NONE,
                    true);
            cluster.waitFor(cluster.call(
                    cluster.getMachine(0), node -> node.getDatabase().write(write)));
        }
        runJob(JobKind.BACKUP, WHOLE_BACKUP);
        changeSchema(cluster, Schema.EMPTY);
        assertThat(messageBytes.getMax()).isLessThan(MAX_REQUEST_BYTES);

        runJob(JobKind.RESTORE, WHOLE_BACKUP);

        assertThat(messageBytes.getMax()).as("largest Raft message").isLessThan(MAX_REQUEST_BYTES);
    }

    private void runJob(JobKind kind, BackupOptions options) {
        assertThat(awaitJob(cluster, startJob(cluster, kind, options)).state()).isEqualTo(JobState.DONE);
    }
}
