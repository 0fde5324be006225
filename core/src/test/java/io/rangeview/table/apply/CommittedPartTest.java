package io.rangeview.table.apply;

import static io.rangeview.table.apply.WideRange.BLOB_COLUMN_COUNT;
import static io.rangeview.table.apply.WideRange.LIST_COLUMN_ID;
import static io.rangeview.table.apply.WideRange.SET_COLUMN_ID;
import static io.rangeview.table.apply.WideRange.assignBlobs;
import static io.rangeview.table.apply.WideRange.listOperations;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.PartId;
import io.rangeview.request.transaction.TransactionId;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.transaction.Intent;
import io.rangeview.table.transaction.PartitionToken;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Parts whose rows or schema change between their check and their apply. */
final class CommittedPartTest {
    private static final int MAX_ENTRY_COUNT = 100;
    private static final int KEY_BYTES = 30_000;
    private static final int ROW_COUNT = 120;
    private static final RowOperation DELETE_PARTITION = new RowOperation.DeleteRow(List.of());

    private WideRange range = new WideRange(1, 0);
    private long requestCount;

    @Test
    void partThatNewViewsMakeExpensiveIsAppliedInSteps() {
        range.writeEachRow(ROW_COUNT, row -> assignBlobs(row, 1, KEY_BYTES));
        PartId part = preparePart(listOperations(ROW_COUNT, TestRange::deleteRow));
        range.createViews(16);

        commitPart(part);

        assertThat(range.lastWrites.getByteCount()).isLessThan(16 << 20);
        while (range.state.getIntents().hasIntents()) {
            runIntent();
            assertThat(range.lastWrites.getByteCount()).isLessThan(17 << 20);
        }
        assertThat(range.countLiveRows()).isZero();
    }

    @Test
    void stepsOfAPartHaveTheResultOfOneEntry() {
        List<List<Integer>> results = new ArrayList<>();
        for (int viewCount : List.of(0, 16)) {
            range = new WideRange(1, 0);
            range.writeRows(2000, row -> assignBlobs(row, 1, row % 16 == 0 ? KEY_BYTES : 1));
            List<RowOperation> operations = new ArrayList<>(List.of(DELETE_PARTITION));
            for (int row = 0; row < 2000; row += 16) {
                operations.add(new RowOperation.Timestamped(range.nowMicros + 1_000_000, assignBlobs(row, 1, 2)));
            }
            PartId part = preparePart(operations);
            range.createViews(viewCount);

            commitPart(part);
            assertThat(range.state.getIntents().findPart(part).getStage())
                    .isEqualTo(viewCount == 0 ? Intent.Stage.DELETING : Intent.Stage.COMMITTED);
            for (int entry = 0;
                    entry < MAX_ENTRY_COUNT && range.state.getIntents().hasIntents();
                    entry++) {
                runIntent();
                if (entry % 3 == 2) {
                    range.applyCommands(Command.encodeContinueDelete(++range.nowMicros));
                }
            }

            assertThat(range.state.getIntents().getIntents()).isEmpty();
            assertThat(range.state.getPendingWork().getDeletes()).isEmpty();
            results.add(IntStream.range(0, 2000).filter(this::isLive).boxed().toList());
        }

        assertThat(results.getFirst()).hasSize(125).isEqualTo(results.getLast());
    }

    @Test
    void readThatStartedBeforeThePrepareIsRepeatedIfItMeetsAStep() {
        range.writeEachRow(ROW_COUNT, row -> assignBlobs(row, 1, KEY_BYTES));
        long startIndex = range.state.getPosition().index();
        PartId part = preparePart(listOperations(ROW_COUNT, TestRange::deleteRow));
        range.createViews(16);

        commitPart(part);
        while (range.countLiveRows() == ROW_COUNT) {
            runIntent();
        }

        assertThat(range.countLiveRows()).isPositive();
        assertThat(range.state
                        .getIntents()
                        .getPassedParts()
                        .containsPartAfter(startIndex, KeyRange.ofKey(range.getRowKey(0))))
                .isTrue();
    }

    @Test
    void partsThatTogetherExceedTheElementLimitDoNotWaitTogether() {
        PartId firstPart = preparePart(List.of(removeElements(0, 130_000)));

        assertThat(sendPrepare(List.of(removeElements(130_000, 130_000))))
                .hasMessageContaining("250000 removed or expiring elements")
                .returns(RequestException.Kind.OVERLOADED, failure -> ((RequestException) failure).getKind());
        preparePart(List.of(removeElements(130_000, 1000)));
        commitPart(firstPart);
    }

    @Test
    void partsThatTogetherExceedTheSizeOfARowDoNotWaitTogether() {
        range.writeEachRow(1, row -> assignBlobs(row, 15, 1 << 20));
        preparePart(List.of(WideRange.assignCells(0, BLOB_COLUMN_COUNT, 1, new byte[600_000])));

        assertThat(sendPrepare(List.of(WideRange.assignCells(0, BLOB_COLUMN_COUNT + 1, 1, new byte[600_000]))))
                .hasMessageContaining("16777216 bytes of one row");
        preparePart(List.of(WideRange.assignCells(1, BLOB_COLUMN_COUNT + 1, 1, new byte[600_000])));
    }

    @Test
    void copyOfListElementsSharesItsRowWithNoOtherPart() {
        PartId removal = preparePart(List.of(removeCopies()));
        assertThat(sendPrepare(List.of(copyElements("b", 1)))).hasMessageContaining("READTIME");
        commitPart(removal);

        preparePart(List.of(copyElements("b", 1)));
        assertThat(sendPrepare(List.of(removeCopies()))).hasMessageContaining("READTIME");
    }

    @Test
    void refusalOfAPartOfFormat6IsKeptForItsCoordinator() {
        range.format = EntryFormat.FORMAT_6;
        range.writeEachRow(1, _ -> copyElements("a", 10_001));
        PartId removal = preparePart(List.of(removeCopies()));
        PartId copy = preparePart(List.of(copyElements("b", 1)));

        commitPart(removal);
        commitPart(copy);

        assertThat(range.state.getIntents().getRefusedParts().takeRefusal(removal))
                .isNull();
        assertThat(range.state.getIntents().getRefusedParts().takeRefusal(copy)).hasMessageContaining("tombstones");
    }

    @Test
    void partWaitsOnlyForItsOwnRowsOfADeleteThatWouldRemoveItsValues() {
        range.writeRows(5000, row -> assignBlobs(row, 1, 1));
        PartId blocker = preparePart(List.of(assignBlobs(0, 1, 2)));
        // The delete is queued. Its client's clock is ahead of that of the batch's client.
        range.applyCommands(range.encodeWrite(
                WriteKind.PLAIN,
                range.createWrite(List.of(DELETE_PARTITION)).withTimestamp(createTimestamp(1, 500_000))));
        assertThat(sendPrepare(
                        range.createWrite(List.of(assignBlobs(4000, 1, 3))).withTimestamp(createTimestamp(2, 0))))
                .isNull();
        PartId part = getLastPartId();

        commitPart(blocker);
        runIntent();
        commitPart(part);
        runIntent();

        assertThat(range.state.getIntents().getIntents()).isEmpty();
        assertThat(range.state.getPendingWork().getDeletes()).isNotEmpty();
        while (!range.state.getPendingWork().getDeletes().isEmpty()) {
            range.applyCommands(Command.encodeContinueDelete(++range.nowMicros));
        }
        assertThat(range.countLiveRows()).isEqualTo(1);
        assertThat(isLive(4000)).isTrue();
    }

    @Test
    void largePartSplitsADeleteOnlyByTheRowsOfOneStep() {
        range.writeRows(5000, row -> assignBlobs(row, 1, 1));
        PartId blocker = preparePart(List.of(assignBlobs(0, 1, 2)));
        range.applyCommands(range.encodeWrite(
                WriteKind.PLAIN,
                range.createWrite(List.of(DELETE_PARTITION)).withTimestamp(createTimestamp(1, 500_000))));
        assertThat(sendPrepare(range.createWrite(listOperations(3000, index -> assignBlobs(2000 + index, 1, 3)))
                        .withTimestamp(createTimestamp(2, 0))))
                .isNull();
        PartId part = getLastPartId();
        commitPart(blocker);
        runIntent();

        commitPart(part);
        while (range.state.getIntents().hasIntents()) {
            assertThat(range.state.getPendingWork().getDeletes())
                    .allSatisfy(delete -> assertThat(delete.remainders().size()).isLessThan(5));
            runIntent();
        }

        while (!range.state.getPendingWork().getDeletes().isEmpty()) {
            range.applyCommands(Command.encodeContinueDelete(++range.nowMicros));
        }
        assertThat(range.countLiveRows()).isEqualTo(3000);
    }

    private WriteTimestamp createTimestamp(int writerId, long offsetMicros) {
        return WriteTimestamp.ofDriver(range.nowMicros + offsetMicros, writerId);
    }

    private boolean isLive(int row) {
        return BaseRow.decodeLiveCells(range.store.get(Family.ROWS, range.getRowKey(row)))
                .isLive();
    }

    private static RowOperation removeElements(int firstElement, int count) {
        List<byte[]> elements = IntStream.range(firstElement, firstElement + count)
                .mapToObj(Values::encodeInt)
                .toList();
        return createUpdate(SET_COLUMN_ID, ElementUpdate.Kind.REMOVE, elements, RowOperation.NO_READ_TIME);
    }

    private static RowOperation removeCopies() {
        return createUpdate(
                LIST_COLUMN_ID, ElementUpdate.Kind.REMOVE, List.of(Values.encodeText("a")), RowOperation.NO_READ_TIME);
    }

    private RowOperation copyElements(String value, int count) {
        List<byte[]> elements = IntStream.range(0, count)
                .mapToObj(_ -> Values.encodeText(value))
                .toList();
        return new RowOperation.Timestamped(
                range.nowMicros, createUpdate(LIST_COLUMN_ID, ElementUpdate.Kind.ADD, elements, range.nowMicros));
    }

    private static RowOperation createUpdate(
            int columnId, ElementUpdate.Kind kind, List<byte[]> elements, long readMicros) {
        ElementUpdate update = new ElementUpdate(columnId, kind, null, Values.encodeElements(elements));
        return new RowOperation.Upsert(List.of(Values.encodeInt(0)), false, List.of(), List.of(update), 0, readMicros);
    }

    private PartId preparePart(List<RowOperation> operations) {
        assertThat(sendPrepare(operations)).isNull();
        return getLastPartId();
    }

    private PartId getLastPartId() {
        return List.copyOf(range.state.getIntents().getIntents()).getLast().getPartId();
    }

    private RequestException sendPrepare(List<RowOperation> operations) {
        return sendPrepare(range.createWrite(operations));
    }

    private RequestException sendPrepare(PartitionWrite write) {
        PartId partId = new PartId(new TransactionId(1, requestCount, range.nowMicros, 0), 1);
        sendRequest(new TransactionRequest.Prepare(partId, range.nowMicros, write));
        return range.lastBatch.outcomes().getFirst().failure();
    }

    private void commitPart(PartId partId) {
        sendRequest(new TransactionRequest.Commit(
                partId, range.state.getIntents().findPart(partId).getPosition()));
    }

    private void sendRequest(TransactionRequest request) {
        range.applyCommands(
                Command.encodeWrite(++range.nowMicros, new WriteId(2, requestCount++, 0), request.toEncodedWrite()));
    }

    /** Also requires that a restart would recover the same intents. */
    private void runIntent() {
        PartitionToken partition = PartitionToken.fromWrite(range.createWrite(List.of()));
        range.applyCommands(Command.encodeRunIntent(++range.nowMicros, partition, 0));
        assertThat(RangeState.load(range.store, TestRange.KEYSPACE).getIntents().encodeState())
                .isEqualTo(range.state.getIntents().encodeState());
    }
}
