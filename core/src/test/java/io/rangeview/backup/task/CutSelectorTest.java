package io.rangeview.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Entries are at the indexes 1, 2 and so on. The cut is at {@link #TIME}, with the transactions up to that time. */
class CutSelectorTest {
    private static final long TIME = 10_000_000;
    private static final long SOON = TIME + 1000;
    private static final long LATE = TIME + 5_000_000;
    private static final long ROW_DIGEST_DELTA = 7;

    private final List<ArchiveSegment.Element> elements = new ArrayList<>();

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
    void reportsLaterTransactionThatSelectedRowsDependOn() {
        addEntry(LATE, new ArchivedChange.TransactionPart(SOON), createRow(1, 1));
        addEntry(LATE, new ArchivedChange.QueuedWrite(TIME), createRow(1, 1), createRow(1, 2));
        addEntry(LATE, new ArchivedChange.TransactionPart(TIME), createRow(1, 2));

        assertThat(selectEntries().maxTransactionMicros()).isEqualTo(SOON);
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

    private void addEntry(long timeMicros, ArchivedChange... changes) {
        long index = elements.isEmpty() ? 1 : elements.getLast().index() + 1;
        Stream.of(changes).forEach(change -> elements.add(new ArchiveSegment.Element(index, timeMicros, change)));
    }

    private RangeCut selectEntries() {
        var lastSegment = new ArchiveSegment(1, 0, 0, 0, 0);
        var selector = new CutSelector(new Task.FindCut("/backups", "changes", lastSegment, TIME, TIME));
        elements.reversed().forEach(selector::addElement);
        selector.finishEntry();
        return selector.createCut(List.of(lastSegment), lastSegment);
    }

    private static ArchivedChange createRow(int partition, int row) {
        byte[] prefix = RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(partition)));
        return new ArchivedChange.RowVersion(
                ROW_DIGEST_DELTA,
                RowMutation.createDelete(
                        new ByteWriter().writeRaw(prefix).writeInt(row).toByteArray(), List.of()));
    }
}
