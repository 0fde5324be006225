package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.ArchiveFixtures.getTimeMicros;
import static io.rangeview.simulation.backup.ArchiveFixtures.markTime;
import static io.rangeview.simulation.backup.ArchiveFixtures.restoreTable;
import static io.rangeview.simulation.backup.ArchiveFixtures.startArchive;
import static io.rangeview.simulation.backup.ArchiveFixtures.waitUntilArchived;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.listRows;
import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores a time at which a committed batch has been applied to its first partition, and has only locked its second. */
class StalledBatchRestoreTest {
    private static final int REQUEST_TAG = 0;
    private static final int FIRST_ID = 0;
    private static final int BATCH_STOP = 3900;
    private static final int INITIAL_DRIVER = 1;
    private static final int BATCH_DRIVER = 2;
    private static final int LATER_DRIVER = 3;
    private static final RowOperation BATCH_UPSERT = createUpsert(BATCH_STOP, BATCH_DRIVER, 1);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final SimulatedNetwork network = cluster.getCluster().getNetwork();
    private final int stalledId = IntStream.range(1, 100)
            .filter(id -> !getLeader(id).equals(getLeader(FIRST_ID)))
            .findFirst()
            .orElseThrow();

    private boolean confirmsRangeDeletes = true;

    @Test
    void restoresValueOfBatchThatWasAppliedAfterLaterColumnDrop() {
        startArchive(cluster);
        stallBatches(BATCH_UPSERT);
        long timeMicros = markTime(cluster);
        dropManifestColumn();
        finishBatches();

        int expectedHash = Arrays.hashCode(new byte[1]);
        assertThat(ShipmentCluster.listValues(listRows(cluster, restoreTable(cluster, timeMicros)), Shipments.MANIFEST))
                .containsExactly(expectedHash, expectedHash);
    }

    @Test
    void restoresDroppedCellThatStalledBatchLeftUnchangedAndSweepsItAfterRestart() {
        cluster.waitFor(cluster.startWrite(
                cluster.getMachine(0), stalledId, List.of(createUpsert(BATCH_STOP, INITIAL_DRIVER, 5000))));
        startArchive(cluster);
        stallBatches(new RowOperation.Upsert(
                List.of(Values.encodeInt(BATCH_STOP)),
                false,
                List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(BATCH_DRIVER)))));
        long timeMicros = markTime(cluster);
        dropManifestColumn();
        cluster.runFor(Duration.ofMinutes(2));
        cluster.getMachines().forEach(Machine::stop);
        cluster.getMachines().forEach(Machine::start);
        finishBatches();

        assertThat(ShipmentCluster.listValues(listRows(cluster, restoreTable(cluster, timeMicros)), Shipments.MANIFEST))
                .containsExactlyInAnyOrder(Arrays.hashCode(new byte[1]), Arrays.hashCode(new byte[5000]));
        assertThat(ShipmentCluster.listValues(cluster.listRows(Shipments.TABLE), Shipments.MANIFEST))
                .containsOnlyNulls();
    }

    @Test
    void restoresBatchWhoseRowWasSweptLaterWithoutLaterWrite() {
        writeLargePartition();
        startArchive(cluster);
        stallBatches(BATCH_UPSERT);
        // The write must precede the sweep's last step.
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(30).toNanos()));
        dropManifestColumn();
        long timeMicros = getTimeMicros(cluster);
        cluster.runFor(Duration.ofMillis(5));
        cluster.waitFor(cluster.startWrite(
                getLeader(stalledId),
                stalledId,
                List.of(new RowOperation.Upsert(
                        List.of(Values.encodeInt(BATCH_STOP - 1)),
                        false,
                        List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(LATER_DRIVER)))))));
        finishBatches();

        List<Integer> drivers =
                ShipmentCluster.listValues(listRows(cluster, restoreTable(cluster, timeMicros)), Shipments.DRIVER);

        assertThat(drivers)
                .hasSize(4001)
                .filteredOn(driver -> driver != INITIAL_DRIVER)
                .containsExactly(BATCH_DRIVER, BATCH_DRIVER);
    }

    @Test
    void restoresUnconfirmedDeleteOfSeveralStepsWhole() {
        confirmsRangeDeletes = false;
        writeLargePartition();
        startArchive(cluster);
        stallBatches(createRangeDelete(1, BATCH_STOP + 100));
        long timeMicros = markTime(cluster);
        finishBatches();

        assertThat(ShipmentCluster.listValues(listRows(cluster, restoreTable(cluster, timeMicros)), Shipments.DRIVER))
                .containsExactlyInAnyOrder(INITIAL_DRIVER, BATCH_DRIVER);
    }

    @Test
    void restoresBatchThatWaitsForUnconfirmedDeleteWholeOrNotAtAll() {
        confirmsRangeDeletes = false;
        writeLargePartition();
        startArchive(cluster);
        stallBatches(createRangeDelete(0, BATCH_STOP + 100));
        List<PartitionWrite> parts = Stream.of(FIRST_ID, stalledId)
                .map(id -> createPart(id, createUpsert(0, LATER_DRIVER, 1)))
                .toList();
        var batch = cluster.call(getLeader(FIRST_ID), node -> node.getDatabase().writeBatch(parts));
        long timeMicros = markTime(cluster);
        assertThat(batch).isNotDone();
        finishBatches();

        assertThat(
                        ShipmentCluster.listValues(
                                        listRows(cluster, restoreTable(cluster, timeMicros)), Shipments.DRIVER)
                                .stream()
                                .sorted()
                                .toList())
                .isIn(List.of(BATCH_DRIVER), List.of(BATCH_DRIVER, LATER_DRIVER, LATER_DRIVER));
    }

    @Test
    void keepsRowThatBatchWritesAfterDeleteOfSeveralSteps() {
        writeLargePartition();
        startArchive(cluster);
        byte[] prefix = RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(stalledId)));
        stallBatches(new RowOperation.DeleteRange(KeyRange.ofPrefix(prefix)), BATCH_UPSERT);
        long timeMicros = markTime(cluster);
        finishBatches();

        assertThat(ShipmentCluster.listValues(listRows(cluster, restoreTable(cluster, timeMicros)), Shipments.DRIVER))
                .containsExactly(BATCH_DRIVER, BATCH_DRIVER);
    }

    @Test
    void refusesTimeOfBatchWhoseTableIsReleasedBeforeItsSecondPart() {
        startArchive(cluster);
        stallBatches(BATCH_UPSERT);
        long timeMicros = markTime(cluster);
        Schema schema = getMetadata(cluster).schema();
        submitCommand(
                cluster,
                new MetadataCommand.UpdateSchema(
                        schema.version(), schema.withTables(List.of(Shipments.TABLE.withId(schema.nextTableId())))));
        finishBatches();

        assertThat(ArchiveFixtures.runRestore(cluster, timeMicros, "copy").failure())
                .contains("a logged batch that ran at that time is incomplete");
    }

    @Test
    void keepsColumnThatIsDroppedJustAfterRestoredTime() {
        startArchive(cluster);
        startStalledBatches(BATCH_UPSERT);
        long timeMicros = getTimeMicros(cluster);
        cluster.runFor(Duration.ofMillis(20));
        dropManifestColumn();
        finishBatches();

        int expectedHash = Arrays.hashCode(new byte[1]);
        assertThat(ShipmentCluster.listValues(listRows(cluster, restoreTable(cluster, timeMicros)), Shipments.MANIFEST))
                .containsExactly(expectedHash, expectedHash);
    }

    @Test
    void restoresQueuedWriteToWhichStalledPartLoses() {
        startArchive(cluster);
        // The write waits for the first batch, and precedes the part of the second.
        stallBatches(createRangeDelete(0, BATCH_STOP + 1));
        var _ = cluster.startWrite(
                getLeader(stalledId),
                stalledId,
                List.of(new RowOperation.Timestamped(Long.MAX_VALUE / 2, createUpsert(BATCH_STOP, LATER_DRIVER, 1))));
        cluster.runFor(Duration.ofMillis(20));
        List<PartitionWrite> parts = List.of(
                createPart(FIRST_ID, createUpsert(0, BATCH_DRIVER, 1)),
                createPart(stalledId, new RowOperation.Timestamped(Long.MAX_VALUE / 4, BATCH_UPSERT)));
        var _ = cluster.call(getLeader(FIRST_ID), node -> node.getDatabase().writeBatch(parts));
        long timeMicros = markTime(cluster);
        assertThat(ShipmentCluster.listValues(cluster.listRows(Shipments.TABLE), Shipments.DRIVER))
                .containsExactly(BATCH_DRIVER, BATCH_DRIVER);
        finishBatches();

        assertThat(ShipmentCluster.listValues(listRows(cluster, restoreTable(cluster, timeMicros)), Shipments.DRIVER))
                .contains(LATER_DRIVER);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void omitsRowsAndTombstoneOfLaterDeleteInPartitionOfStalledRangeDelete(
            boolean hasEarlierTombstone, boolean isConfirmed) {
        confirmsRangeDeletes = isConfirmed;
        if (hasEarlierTombstone) {
            cluster.waitFor(cluster.startWrite(cluster.getMachine(0), stalledId, List.of(createRangeDelete(20, 30))));
        }
        cluster.waitFor(cluster.startWrite(
                cluster.getMachine(0),
                stalledId,
                List.of(createUpsert(5, INITIAL_DRIVER, 1), createUpsert(15, INITIAL_DRIVER, 1))));
        startArchive(cluster);
        stallBatches(createRangeDelete(0, 10));
        long timeMicros = markTime(cluster);
        cluster.runFor(Duration.ofSeconds(4));
        cluster.waitFor(cluster.startWrite(getLeader(stalledId), stalledId, List.of(createRangeDelete(10, 40))));
        finishBatches();

        String name = restoreTable(cluster, timeMicros);
        assertThat(ShipmentCluster.listValues(listRows(cluster, name), Shipments.STOP))
                .containsExactlyInAnyOrder(15, BATCH_STOP);

        Table table = getMetadata(cluster).schema().findTable(Shipments.KEYSPACE, name);
        var oldWrite = new PartitionWrite(
                table.id(),
                getMetadata(cluster).schema().version(),
                List.of(Values.encodeInt(stalledId)),
                Stream.of(6, 25, 35)
                        .map(stop -> createUpsert(stop, LATER_DRIVER, 1))
                        .toList(),
                WriteTimestamp.ofExplicit(1),
                true);
        cluster.waitFor(
                cluster.call(cluster.getMachine(0), node -> node.getDatabase().write(oldWrite)));
        assertThat(ShipmentCluster.listValues(listRows(cluster, name), Shipments.STOP))
                .containsExactlyInAnyOrderElementsOf(
                        hasEarlierTombstone ? List.of(15, 35, BATCH_STOP) : List.of(15, 25, 35, BATCH_STOP));
    }

    @Test
    void restoresLargeCollectionThatExpiryRewritesBeforeStalledPart() {
        var type = new CollectionType(CollectionType.Kind.SET, List.of(ScalarType.INT), false);
        var column = new Column(Shipments.TABLE.nextColumnId(), "tags", type, ColumnKind.REGULAR, false);
        List<Column> columns = Shipments.TABLE.getColumns();
        columns.add(column);
        BackupFixtures.changeSchema(
                cluster, getMetadata(cluster).schema().withTables(List.of(Shipments.TABLE.withColumns(columns))));
        startArchive(cluster);
        for (int ttlSeconds : new int[] {0, 5}) {
            byte[] elements = type.encodeElements(IntStream.range(0, 300)
                    .mapToObj(index -> Values.encodeInt(1000 * ttlSeconds + index))
                    .toList());
            var update = new ElementUpdate(column.id(), ElementUpdate.Kind.ADD, null, elements);
            PartitionWrite write = createPart(
                    stalledId,
                    new RowOperation.Upsert(
                            List.of(Values.encodeInt(BATCH_STOP)), false, List.of(), List.of(update), ttlSeconds));
            cluster.waitFor(cluster.call(
                    cluster.getMachine(0), node -> node.getDatabase().write(write)));
        }
        startStalledBatches(BATCH_UPSERT);
        long timeMicros = markTime(cluster);
        finishBatches();

        assertThat(ArchiveFixtures.runRestore(cluster, timeMicros, "copy").failure())
                .isNull();
    }

    @Test
    @ExpectedFailure(message = "depends on a later one")
    void restoresTimeOfWriteThatWaitsForLaterBatchBesideStalledPart() {
        startArchive(cluster);
        startStalledBatches(createRangeDelete(10, 20));
        Machine coordinator = getLeader(stalledId);
        // The remote prepare of the second batch follows the restored time, and a write queues behind its local one
        // before that.
        network.setFilter((_, _, channel, message) ->
                channel == Channel.REQUEST && (isPrepare(message) || isCommitOrResolve(message)));
        List<PartitionWrite> parts = Stream.of(stalledId, FIRST_ID)
                .map(id -> createPart(id, createUpsert(0, LATER_DRIVER, 1)))
                .toList();
        var _ = cluster.call(coordinator, node -> node.getDatabase().writeBatch(parts));
        cluster.runFor(Duration.ofMillis(20));
        var _ = cluster.startWrite(coordinator, stalledId, List.of(createUpsert(0, INITIAL_DRIVER, 1)));
        cluster.runFor(Duration.ofMillis(20));
        long timeMicros = getTimeMicros(cluster);
        cluster.runFor(Duration.ofMillis(20));
        network.setFilter((_, _, channel, message) -> channel == Channel.REQUEST && isCommitOrResolve(message));
        finishBatches();

        assertThat(ArchiveFixtures.runRestore(cluster, timeMicros, "copy").failure())
                .as("failure of the restore")
                .isNull();
    }

    private RowOperation createRangeDelete(int startStop, int endStop) {
        byte[] prefix = RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(stalledId)));
        return new RowOperation.DeleteRange(new KeyRange(
                RowKeys.encodeRowKey(Shipments.TABLE, prefix, List.of(Values.encodeInt(startStop))),
                RowKeys.encodeRowKey(Shipments.TABLE, prefix, List.of(Values.encodeInt(endStop)))));
    }

    private void writeLargePartition() {
        for (int firstStop = 0; firstStop <= BATCH_STOP; firstStop += 500) {
            cluster.waitFor(cluster.startWrite(
                    cluster.getMachine(0),
                    stalledId,
                    IntStream.range(firstStop, firstStop + 500)
                            .mapToObj(stop -> createUpsert(stop, INITIAL_DRIVER, 1))
                            .toList()));
        }
    }

    /** Starts one batch for each of {@code stalledOperations}. */
    private void stallBatches(RowOperation... stalledOperations) {
        startStalledBatches(stalledOperations);
        cluster.runFor(Duration.ofMillis(500));
        assertThat(ShipmentCluster.listValues(cluster.listRows(Shipments.TABLE), Shipments.DRIVER))
                .containsOnlyOnce(BATCH_DRIVER);
    }

    private void startStalledBatches(RowOperation... stalledOperations) {
        cluster.waitUntilHealthy();
        // The coordinator's requests to itself are no messages, so only the second part misses its commit.
        network.setFilter((_, _, channel, message) -> channel == Channel.REQUEST && isCommitOrResolve(message));
        for (RowOperation operation : stalledOperations) {
            // Conditions make the coordinator confirm the parts. A later batch would wait for an unconfirmed one.
            List<PartitionWrite> parts = Stream.of(createPart(FIRST_ID, BATCH_UPSERT), createPart(stalledId, operation))
                    .map(part -> confirmsRangeDeletes && operation instanceof RowOperation.DeleteRange
                            ? part.withConditions(new Conditions(List.of(), List.of()))
                            : part)
                    .toList();
            var _ = cluster.call(getLeader(FIRST_ID), node -> node.getDatabase().writeBatch(parts));
            cluster.runFor(Duration.ofMillis(60));
        }
    }

    private static boolean isCommitOrResolve(byte[] message) {
        return findWrite(message)
                .filter(write -> write.kind() == WriteKind.TRANSACTION_STEP)
                .map(write -> (int) write.payload()[0])
                .filter(tag -> tag == TransactionRequest.COMMIT_TAG || tag == TransactionRequest.RESOLVE_TAG)
                .isPresent();
    }

    private static boolean isPrepare(byte[] message) {
        return findWrite(message)
                .filter(write -> write.kind() != WriteKind.TRANSACTION_STEP)
                .isPresent();
    }

    private static Optional<EncodedWrite> findWrite(byte[] message) {
        var reader = new ByteReader(message);
        if (reader.readByte() != REQUEST_TAG) {
            return Optional.empty();
        }
        reader.skip(Long.BYTES); // The call id.
        var _ = reader.readVarInt(); // The attempt.
        var _ = reader.readVarInt(); // The range.
        return RangeRequest.readFrom(reader) instanceof RangeRequest.Write request
                ? Optional.of(request.write())
                : Optional.empty();
    }

    private PartitionWrite createPart(int id, RowOperation operation) {
        return new PartitionWrite(
                Shipments.TABLE.id(),
                getMetadata(cluster).schema().version(),
                List.of(Values.encodeInt(id)),
                List.of(operation),
                WriteTimestamp.NONE,
                true);
    }

    private void finishBatches() {
        cluster.runFor(Duration.ofSeconds(10));
        network.setFilter((_, _, _, _) -> false);
        waitUntilArchived(cluster);
    }

    private void dropManifestColumn() {
        Schema schema = getMetadata(cluster).schema();
        Table table = Shipments.TABLE.withDroppedColumn(
                Shipments.TABLE.findColumn(Shipments.MANIFEST), getTimeMicros(cluster) / 1000);
        submitCommand(cluster, new MetadataCommand.UpdateSchema(schema.version(), schema.withTables(List.of(table))));
        cluster.runFor(Duration.ofMillis(10));
    }

    private int getRange(int id) {
        return getMetadata(cluster).getLayout().getRange(Tokens.computeToken(Values.encodeInt(id)));
    }

    private Machine getLeader(int id) {
        long nodeId = getMetadata(cluster).ranges().get(getRange(id)).preferredLeaderId();
        return cluster.getMachines().stream()
                .filter(machine -> machine.getDisk().getNodeId() == nodeId)
                .findFirst()
                .orElseThrow();
    }
}
