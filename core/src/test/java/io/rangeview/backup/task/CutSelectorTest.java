package io.rangeview.backup.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries are at the indexes 1, 2 and so on. The cut is at {@link #TIME}, with the transactions up to that time. */
class CutSelectorTest {
    private static final long TIME = 10_000_000;
    private static final long SOON = TIME + 1000;
    private static final long LATER_BATCH_MICROS = TIME + 120_000;
    private static final long LATE = TIME + 5_000_000;
    private static final long ROW_DIGEST_DELTA = 7;

    private final List<ArchiveSegment.Element> elements = new ArrayList<>();
    private SortedSet<Long> outlierMicros = new TreeSet<>();
    private final Schema prefixSchema = new Schema(8, List.of(), List.of(Shipments.TABLE), 2);
    private boolean followsClockStep;

    @Test
    void selectsLatePartWithWritesThatPrecedeItInItsPartition() {
        addEntry(TIME, createRow(1, 0));
        addEntry(SOON, createRow(1, 1));
        addEntry(SOON, createRow(2, 1));
        addEntry(LATE, new ArchivedChange.QueuedWrite(SOON), createRow(1, 2));
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), createRow(1, 3));
        addEntry(LATE, createRow(1, 3));

        RangeCut cut = selectEntries();

        assertThat(cut.prefixIndex()).isOne();
        assertThat(cut.laterIndexes()).containsExactly(2L, 4L, 5L);
    }

    @Test
    void omitsEntriesThatHavePassedStalledPart() {
        addEntry(SOON, new ArchivedChange.TransactionPart(SOON), createRow(1, 1));
        addEntry(LATE, new ArchivedChange.QueuedWrite(LATE), createRow(1, 2));
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), createRow(1, 3));

        RangeCut cut = selectEntries();

        assertThat(cut.laterIndexes()).containsExactly(3L);
        assertThat(cut.maxTransactionMicros()).isEqualTo(TIME);
    }

    @Test
    void refusesTimeWhoseRowsDependOnLaterTransaction() {
        addEntry(LATE, new ArchivedChange.TransactionPart(SOON), createRow(1, 1));
        addEntry(LATE, new ArchivedChange.QueuedWrite(TIME), createRow(1, 1), createRow(1, 2));
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), createRow(1, 2));

        assertThatThrownBy(this::selectEntries).hasMessageContaining("depends on a later one");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsLaterBatchThatHasPassedStalledPartAndTheWritesAfterIt(boolean hasOutliers) {
        outlierMicros = hasOutliers ? new TreeSet<>() : null;
        addEntry(SOON, createRow(2, 2));
        addEntry(SOON, new ArchivedChange.TransactionPart(LATER_BATCH_MICROS), createRow(2, 1));
        addLaterBatchBeforeStalledPart();

        RangeCut cut = selectEntries();

        assertThat(cut.maxTransactionMicros()).isEqualTo(TIME);
        assertThat(cut.outlierMicros()).isNullOrEmpty();
        assertThat(cut.laterIndexes()).containsExactly(6L);
    }

    @Test
    void selectsWritesThatMayPrecedeThePrepareOfAPassedPart() {
        addEntry(SOON, createRow(1, 4));
        addEntry(LATE, new ArchivedChange.TransactionPart(LATER_BATCH_MICROS), createRow(1, 1));
        addEntry(LATE, new ArchivedChange.QueuedWrite(LATER_BATCH_MICROS + 1), createRow(1, 1));
        addEntry(LATE, new ArchivedChange.QueuedWrite(TIME - 1), createRow(1, 2));
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), createRow(1, 3));

        assertThat(selectEntries().laterIndexes()).containsExactly(1L, 4L, 5L);
    }

    @Test
    void omitsColumnDropThatPrecedesLaterBatch() {
        addSchema(9, Shipments.TABLE.withDroppedColumn(Shipments.TABLE.findColumn(Shipments.DEPOT), SOON / 1000));
        addLaterBatchBeforeStalledPart();

        assertThat(selectEntries().schemaVersion()).isZero();
    }

    @Test
    void refusesTimeOfBatchWhosePartWasDiscarded() {
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), new ArchivedChange.DiscardedPart());

        assertThatThrownBy(this::selectEntries).hasMessageContaining("is incomplete");
    }

    @Test
    void ignoresDiscardedPartOfLaterBatch() {
        addEntry(LATE, new ArchivedChange.TransactionPart(SOON), new ArchivedChange.DiscardedPart());

        assertThat(selectEntries().laterIndexes()).isEmpty();
    }

    @Test
    void takesOnlyDigestDeltasOfSchemaEntryBeforeStalledPart() {
        Table table = Shipments.TABLE.withDroppedColumn(Shipments.TABLE.findColumn(Shipments.DEPOT), 0);
        byte[] schema = new RangeSchema(new Schema(9, List.of(), List.of(table), 2)).getEncodedSchema();
        addEntry(LATE, createRow(1, 2));
        addEntry(LATE, new ArchivedChange.SchemaVersion(0, 9, schema), createRow(1, 1), createRow(1, 2));
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), createRow(1, 1));

        RangeCut cut = selectEntries();

        assertThat(cut.schemaVersion()).isZero();
        assertThat(cut.laterIndexes()).containsExactly(3L);
        assertThat(cut.cleanupDigestDeltas()).isEqualTo(Map.of(table.id(), ROW_DIGEST_DELTA));
    }

    @Test
    void selectsQueuedWriteToWhichPartLosesOnlyInItsPartition() {
        byte[] key = ((ArchivedChange.RowVersion) createRow(1, 1)).mutation().key();
        addEntry(SOON, new ArchivedChange.QueuedWrite(TIME - 1), createRow(1, 1));
        addEntry(SOON, new ArchivedChange.QueuedWrite(TIME - 1), createRow(2, 1));
        addEntry(
                SOON,
                new ArchivedChange.TransactionPart(TIME).withPartition(Shipments.TABLE.id(), RowKeys.getToken(key)));

        assertThat(selectEntries().laterIndexes()).containsExactly(1L, 3L);
    }

    @Test
    void selectsEveryEarlierWriteForPartWithoutRowOrPartition() {
        addEntry(SOON, new ArchivedChange.QueuedWrite(TIME - 1), createRow(1, 1));
        addEntry(SOON, createRow(2, 1));
        addEntry(SOON, new ArchivedChange.TransactionPart(TIME));

        assertThat(selectEntries().laterIndexes()).containsExactly(1L, 3L);
    }

    @Test
    void raisesNoBoundForTransactionFromBeforeClockWasSetBack() {
        addEntry(LATE, new ArchivedChange.TransactionPart(LATE), createRow(1, 1));
        addEntry(TIME, createRow(1, 2));
        addEntry(SOON, new ArchivedChange.TransactionPart(LATE), createRow(2, 1));
        addEntry(SOON + 1, new ArchivedChange.TransactionPart(SOON), createRow(3, 1));
        outlierMicros.add(LATE);
        followsClockStep = true;

        RangeCut cut = selectEntries();

        assertThat(cut.maxTransactionMicros()).isZero();
        assertThat(cut.outlierMicros()).containsExactly(LATE);
        assertThat(cut.laterIndexes()).containsExactly(3L);
    }

    @Test
    void refusesTimeWhoseBatchFollowsMuchLaterBatchInItsRow() {
        addEntry(LATE - 1, new ArchivedChange.TransactionPart(LATE - 1), createRow(1, 1));
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), createRow(1, 1));

        assertThatThrownBy(this::selectEntries).hasMessageContaining("depends on a later one");
    }

    @ParameterizedTest
    @CsvSource({"-1, 9", "1, 0"})
    void takesColumnDropOnlyIfItWasSentBeforeSelectedPart(long delayMillis, long expectedVersion) {
        addSchema(
                9,
                Shipments.TABLE.withDroppedColumn(
                        Shipments.TABLE.findColumn(Shipments.DEPOT), TIME / 1000 + delayMillis));
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), createRow(1, 1));

        assertThat(selectEntries().schemaVersion()).isEqualTo(expectedVersion);
    }

    @ParameterizedTest
    @CsvSource({"true, 9", "false, 0"})
    void takesNewColumnOnlyIfSelectedRowHasIt(boolean hasCell, long expectedVersion) {
        int columnId = Shipments.TABLE.nextColumnId();
        List<Column> columns = Shipments.TABLE.getColumns();
        columns.add(new Column(columnId, "weight", ScalarType.INT, ColumnKind.REGULAR, false));
        addSchema(9, Shipments.TABLE.withColumns(columns));
        addSchema(10, Shipments.TABLE.withColumns(columns).withDefaultTtlSeconds(1));
        byte[] key = ((ArchivedChange.RowVersion) createRow(1, 1)).mutation().key();
        List<Cell> cells = List.of(
                Cell.ofValue(hasCell ? columnId : Shipments.DRIVER, Values.encodeInt(1), new Stamp(1, 0, 0, false)));
        byte[] record = BaseRow.create(false, null, null, cells).encode();
        addEntry(
                LATE,
                new ArchivedChange.TransactionPart(TIME),
                new ArchivedChange.RowVersion(0, new RowMutation(key, record, List.of(), List.of())));

        assertThat(selectEntries().schemaVersion()).isEqualTo(expectedVersion);
    }

    /** The first pass selects the plain write by the partition of the stalled part, and its row needs the later batch. */
    private void addLaterBatchBeforeStalledPart() {
        addEntry(LATER_BATCH_MICROS, new ArchivedChange.TransactionPart(LATER_BATCH_MICROS), createRow(1, 1));
        addEntry(LATER_BATCH_MICROS + 1000, createRow(1, 1));
        addEntry(TIME + 300_000, createRow(1, 2));
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), createRow(1, 3));
    }

    private void addSchema(long version, Table table) {
        Schema schema =
                prefixSchema.withGaps(version - 1 - prefixSchema.version(), 0).withTables(List.of(table));
        addEntry(SOON, new ArchivedChange.SchemaVersion(0, version, new RangeSchema(schema).getEncodedSchema()));
    }

    private void addEntry(long timeMicros, ArchivedChange... changes) {
        long index = elements.isEmpty() ? 1 : elements.getLast().index() + 1;
        Stream.of(changes).forEach(change -> elements.add(new ArchiveSegment.Element(index, timeMicros, change)));
    }

    private RangeCut selectEntries() {
        var lastSegment = new ArchiveSegment(1, 0, 0, 0, 0);
        var selector = new CutSelector(
                new Task.FindCut("/backups", "changes", lastSegment, TIME, TIME, outlierMicros, followsClockStep, 0));
        for (CutSelector pass = selector; pass != null; pass = pass.findNextPass()) {
            selector = pass;
            elements.reversed().forEach(selector::addElement);
            selector.finishEntry();
        }
        return selector.createCut(List.of(lastSegment), lastSegment, selector.selectSchemaVersion(prefixSchema));
    }

    private static ArchivedChange createRow(int partition, int row) {
        byte[] prefix = RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(partition)));
        return new ArchivedChange.RowVersion(
                ROW_DIGEST_DELTA,
                RowMutation.createDelete(
                        RowKeys.encodeRowKey(Shipments.TABLE, prefix, List.of(Values.encodeInt(row))), List.of()));
    }
}
