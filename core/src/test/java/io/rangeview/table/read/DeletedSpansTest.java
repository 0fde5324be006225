package io.rangeview.table.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.changelog.ChangeLog;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares reads that skip spans of deleted rows with reads that scan them. */
final class DeletedSpansTest {
    private static final int DELETED_ROW_COUNT = 5_000;

    private final TestRange range = new TestRange();
    private final DeletedSpans spans = new DeletedSpans(TestRange.KEYSPACE);
    private final KeyRange allKeys = TestRange.KEYSPACE.getRowKeys(TestRange.TABLE_ID);

    @BeforeEach
    void deleteRows() {
        range.write(
                WriteTimestamp.NONE,
                IntStream.range(0, DELETED_ROW_COUNT)
                        .mapToObj(index -> TestRange.deleteRow(2 * index))
                        .toArray(RowOperation[]::new));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scansTheDeletedRowsOfAQueueOnce(boolean isReversed) {
        assertThat(countScannedRecords(isReversed)).isEqualTo(DELETED_ROW_COUNT);

        for (int index = 1; index <= 300; index++) {
            range.write(WriteTimestamp.NONE, TestRange.deleteRow(isReversed ? -index : 2 * DELETED_ROW_COUNT + index));

            assertThat(countScannedRecords(isReversed)).isLessThanOrEqualTo(128);
        }
    }

    @Test
    void returnsEveryLiveRowOfNewAndOldSnapshotsAfterWritesIntoSpans() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            try (StoreSnapshot oldSnapshot = range.baseStore.openSnapshot()) {
                int stop = 1_251 * random.nextInt(8);
                range.write(
                        WriteTimestamp.NONE,
                        random.nextInt(4) == 0
                                ? TestRange.update(stop, TestRange.NOTE, "live")
                                : TestRange.deleteRow(stop));
                KeyRange keys = new KeyRange(
                        TestRange.getRowKey(random.nextInt(3_000)), TestRange.getRowKey(random.nextInt(7_000, 11_000)));
                boolean isReversed = random.nextBoolean();

                checkRead(range.baseStore, keys, isReversed);
                checkRead(oldSnapshot, keys, isReversed);
            }
        }
    }

    @Test
    void returnsARowWhoseInsertWasTrimmedFromTheChangeLog() {
        countScannedRecords(false);
        range.write(WriteTimestamp.NONE, TestRange.update(DELETED_ROW_COUNT, TestRange.NOTE, "live"));
        range.write(WriteTimestamp.NONE, TestRange.deleteRow(-1));
        var changeLog = new ChangeLog(range.baseStore, TestRange.KEYSPACE);
        range.baseStore.write(changeLog.planTrim(
                changeLog.findTrimIndex(range.getAppliedIndex(), Long.MAX_VALUE, Long.MAX_VALUE, 0)));

        assertThat(checkRead(range.baseStore, allKeys, false).rowCount()).isEqualTo(1);
    }

    private ReadResult checkRead(StoreReader snapshot, KeyRange keys, boolean isReversed) {
        ReadRequest request = new ReadRequest(
                TestRange.TABLE_ID, 0, keys, isReversed, List.of(new ReadRequest.Selector(1, false)), 100, false);
        ReadResult result = RowReader.readRows(spans.skipDeletedRows(snapshot), request, List.of());
        assertThat(result.toBytes())
                .isEqualTo(RowReader.readRows(snapshot, request, List.of()).toBytes());
        return result;
    }

    private int countScannedRecords(boolean isReversed) {
        int recordCount = 0;
        try (StoreIterator rows = spans.skipDeletedRows(range.baseStore)
                .openIterator(Family.ROWS, allKeys.start(), allKeys.end(), isReversed, false)) {
            while (rows.next()) {
                recordCount++;
            }
        }
        return recordCount;
    }
}
