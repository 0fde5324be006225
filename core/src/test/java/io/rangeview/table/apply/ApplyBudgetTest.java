package io.rangeview.table.apply;

import static io.rangeview.table.apply.WideRange.BLOB_COLUMN_COUNT;
import static io.rangeview.table.apply.WideRange.LIST_COLUMN_ID;
import static io.rangeview.table.apply.WideRange.SET_COLUMN_ID;
import static io.rangeview.table.apply.WideRange.VIEW_KEY_COLUMN_ID;
import static io.rangeview.table.apply.WideRange.assignBlobs;
import static io.rangeview.table.apply.WideRange.assignCells;
import static io.rangeview.table.apply.WideRange.listOperations;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.edit.ElementCountCheck;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowScanner;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ApplyBudgetTest {
    private static final String MEMORY_LIMIT_TEXT = "the limit is " + ApplyBudget.MAX_WRITE_BYTES;

    @Test
    void refusesDeleteOfRowsWhoseRecordsExceedTheBudget() {
        WideRange range = new WideRange(1, 0);
        range.writeEachRow(50, row -> assignBlobs(row, BLOB_COLUMN_COUNT, 1000));

        assertRefusal(range, range.writeRows(50, TestRange::deleteRow), MEMORY_LIMIT_TEXT);

        assertThat(range.writeRows(20, TestRange::deleteRow).failure()).isNull();
        assertThat(range.countLiveRows()).isEqualTo(30);
    }

    @Test
    void appliesEntryOfFormat3WhateverItsMemory() {
        WideRange range = new WideRange(1, 0);
        range.format = EntryFormat.FORMAT_3;
        range.writeEachRow(50, row -> assignBlobs(row, BLOB_COLUMN_COUNT, 1000));

        assertThat(range.writeRows(50, TestRange::deleteRow).failure()).isNull();
        assertThat(range.countLiveRows()).isZero();
    }

    @Test
    void appliesUpdateOf32MebibytesOfSmallCellsUnderPermit() {
        WideRange range = new WideRange(1, 2);
        range.writeEachRow(1100, row -> assignBlobs(row, 30, 1000));
        assertThat(range.hasRequestedPermit).isFalse();

        assertThat(range.writeRows(1100, row -> assignBlobs(row, 1, 999)).failure())
                .isNull();
        assertThat(range.hasRequestedPermit).isTrue();
    }

    @Test
    void movesTheMostRowsInTheMostViews() {
        WideRange range = new WideRange(16, 16);
        assertThat(range.writeRows(10_000, row -> assignBlobs(row, 10, 16)).failure())
                .isNull();
        assertThat(range.writeRows(10_000, row -> assignBlobs(row, 1, 15)).failure())
                .isNull();
        assertThat(range.writeRows(10_000, TestRange::deleteRow).failure()).isNull();
    }

    @Test
    void refusesDeleteOfRowsWhoseCollectionsExceedTheBudget() {
        WideRange range = new WideRange(1, 0);
        byte[] collection = Values.encodeElements(List.of(new byte[1 << 20]));
        range.writeEachRow(85, row -> assignCells(row, SET_COLUMN_ID, 1, collection));

        assertRefusal(range, range.writeRows(85, TestRange::deleteRow), MEMORY_LIMIT_TEXT);
    }

    @Test
    void chargesCellsAndTombstonesBesidesTheirBytes() {
        WideRange range = new WideRange(1, 0);
        range.writeEachRow(
                1600,
                row -> assignCells(row, VIEW_KEY_COLUMN_ID, BLOB_COLUMN_COUNT, row % 2 == 0 ? null : new byte[1]));

        assertRefusal(range, range.writeRows(1600, row -> assignBlobs(row, 1, 1)), MEMORY_LIMIT_TEXT);
    }

    @Test
    void chargesRowsThatOnlyConditionsRead() {
        WideRange range = new WideRange(1, 0);
        range.writeEachRow(1600, row -> assignBlobs(row, BLOB_COLUMN_COUNT, 1));
        List<Condition> conditions = IntStream.range(0, 1600)
                .<Condition>mapToObj(row -> new Condition.RowExists(List.of(Values.encodeInt(row)), true))
                .toList();
        PartitionWrite write =
                range.createWrite(List.of(assignBlobs(0, 1, 2))).withConditions(new Conditions(conditions, List.of()));

        assertRefusal(range, range.applyWrite(WriteKind.CONDITIONAL, write), MEMORY_LIMIT_TEXT);
    }

    @Test
    void refusesViewKeysOfNewRowsAlsoInTheCheckOfABatch() {
        WideRange range = new WideRange(1600, 12);
        PartitionWrite write = range.createWrite(listOperations(1000, row -> assignBlobs(row, 1, 1)));

        for (WriteKind kind : List.of(WriteKind.PLAIN, WriteKind.BATCH_CHECK)) {
            assertRefusal(range, range.applyWrite(kind, write), "the view keys that one write adds");
        }
    }

    @Test
    void keepsDeltasOfOtherEntriesInTheBatchOfARefusedWrite() {
        WideRange range = new WideRange(1600, 12);
        range.applyCommands(
                encodeWrite(range, List.of(assignBlobs(-1, 1, 1))),
                encodeWrite(range, listOperations(1000, row -> assignBlobs(row, 1, 1))),
                encodeWrite(range, List.of(assignBlobs(-2, 1, 1))));

        assertThat(range.countLiveRows()).isEqualTo(2);
        assertThat(range.lastBatch.deltas().decodeDeltas()).hasSize(2 * 12);
        assertThat(range.lastBatch.deltaBytes()).isEqualTo(sumDeltaBytes(range.lastBatch));
    }

    @Test
    void createsNoDeltasBeyondWhatLiveFramesCarry() {
        WideRange range = new WideRange(1, 16);
        range.writeEachRow(300, row -> assignBlobs(row, 30, 1000));

        assertThat(range.writeRows(300, row -> assignBlobs(row, 1, 1)).failure())
                .isNull();

        assertThat(range.lastBatch.deltaBytes()).isGreaterThan(AppliedBatch.MAX_DELTA_BYTES);
        assertThat(sumDeltaBytes(range.lastBatch)).isLessThan(AppliedBatch.MAX_DELTA_BYTES + 40_000);
        assertThat(range.lastBatch.record().entries().getFirst().rowChanges())
                .hasSize(300)
                .allMatch(change -> change.segmentChanges().size() == 2 * 16);
    }

    @Test
    void endsBatchOfShortEntriesThatRewriteLargeRecords() {
        WideRange range = new WideRange(1, 0);
        range.writeEachRow(1, row -> assignBlobs(row, BLOB_COLUMN_COUNT, 1000));

        range.applyCommands(IntStream.range(0, 50)
                .mapToObj(index -> encodeWrite(range, List.of(assignBlobs(0, 1, index))))
                .toArray(byte[][]::new));

        assertThat(range.lastWrites.getByteCount()).isLessThan(6 << 20);
    }

    @Test
    void storesReadsAndDeletesManyLargeCellsUnderALongKey() {
        WideRange range = new WideRange(60_000, 0);
        range.writeEachRow(1, row -> assignBlobs(row, BLOB_COLUMN_COUNT, 1024));
        assertThat(range.lastWrites.getByteCount()).isLessThan(6 << 20);
        range.writeEachRow(1, _ -> assignBlobs(1, BLOB_COLUMN_COUNT, 1025));

        try (RowScanner rows = new RowScanner(range.store, TestRange.KEYSPACE.getRowKeys(WideRange.TABLE_ID), true)) {
            for (int expectedBytes : List.of(1024, 1025)) {
                assertThat(rows.next()).isTrue();
                assertThat(BaseRow.decode(rows.getRecord()).cells().stream().filter(Cell::isLarge))
                        .hasSize(BLOB_COLUMN_COUNT)
                        .allMatch(cell -> rows.loadValue(cell).length == expectedBytes);
            }
        }
        range.writeEachRow(2, TestRange::deleteRow);
        assertThat(range.lastWrites.getByteCount()).isLessThan(6 << 20);
        assertThat(TestRange.dumpFamily(range.store, Family.LARGE_CELLS)).isEmpty();
    }

    @Test
    void readsLargeCellThatFormat3StoredUnderItsFullKey() {
        WideRange range = new WideRange(60_000, 0);
        byte[] rowKey = range.getRowKey(0);
        byte[] value = new byte[1024];
        WriteSet writes = new WriteSet();
        writes.put(
                Family.LARGE_CELLS,
                ByteBuffer.allocate(rowKey.length + Integer.BYTES)
                        .put(rowKey)
                        .putInt(900)
                        .array(),
                value);
        range.store.write(writes);
        assertThat(LargeCells.findStoredValue(range.store, rowKey, 900)).isEqualTo(value);

        range.writeEachRow(1, row -> assignCells(row, 900, 1, new byte[2000]));
        assertThat(LargeCells.findStoredValue(range.store, rowKey, 900)).hasSize(2000);
    }

    @Test
    void countsKeysOfLargeCellsInTheStepsOfADelete() {
        WideRange range = new WideRange(60_000, 0);
        range.writeEachRow(12, row -> assignBlobs(row, 60, 1024));

        range.applyCommands(encodeWrite(range, List.of(new RowOperation.DeleteRow(List.of()))));
        assertThat(range.lastWrites.getByteCount()).isLessThan(ApplyBudget.MAX_STEP_BYTES);
        while (range.state.getPendingWork().getSummary().hasDeletes()) {
            range.applyCommands(Command.encodeContinueDelete(range.nowMicros));
            assertThat(range.lastWrites.getByteCount()).isLessThan(ApplyBudget.MAX_STEP_BYTES);
        }
        assertThat(range.countLiveRows()).isZero();
    }

    @Test
    void countsKeysOfLargeCellsInTheStepsOfAnExpiry() {
        WideRange range = new WideRange(60_000, 0);
        range.writeEachRow(12, row -> ExtendedRange.withTtl(1, assignBlobs(row, 60, 1024)));

        for (int stepCount = 0; stepCount < 12; stepCount++) {
            range.applyCommands(Command.encodeExpireRows(range.nowMicros + TimeUnit.SECONDS.toMicros(2)));
            assertThat(range.lastWrites.getByteCount()).isLessThan(ApplyBudget.MAX_STEP_BYTES);
        }
        assertThat(range.countLiveRows()).isZero();
    }

    @Test
    void leavesTheRestOfALargePurgeToASweep() {
        WideRange range = new WideRange(60_000, 0);
        range.writeEachRow(200, TestRange::deleteRow);
        long purgeMicros = range.nowMicros + TimeUnit.DAYS.toMicros(11);

        range.applyCommands(Command.encodePurgeTombstones(
                purgeMicros, IntStream.range(0, 200).mapToObj(range::getRowKey).toList()));
        assertThat(range.lastWrites.getByteCount()).isLessThan(ApplyBudget.MAX_STEP_BYTES);
        while (range.state.getPendingWork().getSummary().hasSweeps()) {
            range.applyCommands(Command.encodeContinueSweep(purgeMicros));
        }
        assertThat(range.state.getTableDigest(WideRange.TABLE_ID)).isZero();
    }

    @Test
    void deletesRowWithoutDecodingItsElements() {
        WideRange range = createRangeWithLongList();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        range.writeEachRow(1, TestRange::deleteRow);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(ApplyBudget.MAX_WRITE_BYTES);
        assertThat(range.countLiveRows()).isZero();
    }

    @Test
    void refusesRemovalByValueFromAListThatIsTooLongToDecode() {
        WideRange range = createRangeWithLongList();

        assertRefusal(range, range.writeRows(1, _ -> updateList(ElementUpdate.Kind.REMOVE, 1)), MEMORY_LIMIT_TEXT);
    }

    @Test
    void refusesMoreElementsThanOneExpiryCanDecode() {
        WideRange range = new WideRange(1, 0);
        range.writeEachRow(
                1,
                _ -> ExtendedRange.withTtl(1, updateList(ElementUpdate.Kind.ADD, ElementCountCheck.MAX_ELEMENT_COUNT)));

        assertRefusal(range, range.writeRows(1, _ -> updateList(ElementUpdate.Kind.ADD, 1)), "a row's elements");

        range.applyCommands(Command.encodeExpireRows(range.nowMicros + TimeUnit.SECONDS.toMicros(2)));
        assertThat(range.countLiveRows()).isZero();
    }

    @Test
    void limitsTheBytesThatAConditionDecodesForItsOperands() {
        WideRange range = new WideRange(1, 0);
        range.writeEachRow(1, _ -> updateList(ElementUpdate.Kind.ADD, 10_000));

        assertThat(compareList(range, 100).currentRows()).isNotNull();
        assertRefusal(range, compareList(range, 1000), "what its conditions compare");
    }

    @Test
    void logsABoundedRecordForTheDeleteOfARowThatLaterViewsGaveLongKeys() {
        // The length of 30 key columns of 65,535 bytes.
        WideRange range = new WideRange(30 * 65_535, 0);
        range.writeEachRow(1, row -> assignBlobs(row, 1, 1));
        range.createViews(16);

        range.writeEachRow(1, TestRange::deleteRow);

        assertThat((long) range.lastBatch.record().toBytes().length)
                .as("bytes of the change log record")
                .isLessThan(ApplyBudget.MAX_WRITE_BYTES / 3);
    }

    private static WriteOutcome compareList(WideRange range, int operandCount) {
        List<byte[]> operands = Collections.nCopies(operandCount, Values.encodeElements(List.of(new byte[2])));
        Condition condition =
                new Condition.ColumnMatches(List.of(Values.encodeInt(0)), LIST_COLUMN_ID, null, Operator.IN, operands);
        return range.applyWrite(
                WriteKind.CONDITIONAL,
                range.createWrite(List.of(TestRange.deleteRow(0)))
                        .withConditions(new Conditions(List.of(condition), List.of())));
    }

    private static WideRange createRangeWithLongList() {
        WideRange range = new WideRange(1, 0);
        range.writeEachRow(8, _ -> updateList(ElementUpdate.Kind.ADD, 200_000));
        return range;
    }

    private static RowOperation.Upsert updateList(ElementUpdate.Kind kind, int elementCount) {
        byte[] elements = Values.encodeElements(Collections.nCopies(elementCount, new byte[1]));
        return ExtendedRange.updateElements(0, LIST_COLUMN_ID, kind, null, elements);
    }

    private static byte[] encodeWrite(WideRange range, List<RowOperation> operations) {
        return range.encodeWrite(WriteKind.PLAIN, range.createWrite(operations));
    }

    private static long sumDeltaBytes(AppliedBatch batch) {
        return batch.deltas().decodeDeltas().stream()
                .mapToLong(delta -> delta.mutation().getByteCount())
                .sum();
    }

    private static void assertRefusal(WideRange range, WriteOutcome outcome, String expectedText) {
        assertThat(outcome.failure()).hasMessageContaining(expectedText);
        assertThat(outcome.failure().getKind()).isEqualTo(RequestException.Kind.INVALID);
        assertThat(range.lastBatch.record().entries().getFirst().rowChanges()).isEmpty();
        assertThat(range.lastBatch.deltas().decodeDeltas()).isEmpty();
    }
}
