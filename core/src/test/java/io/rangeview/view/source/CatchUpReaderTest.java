package io.rangeview.view.source;

import static io.rangeview.table.apply.TestRange.dumpFamily;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.FormatOneChangeLog;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpReaderTest {
    private static final String LARGE_NOTE = "x".repeat(6400);
    private static final ViewFunction VIEW = new ViewFunction(TestRange.TABLE, TestRange.VIEW);
    private static final long PENDING_BYTES_PER_CHUNK_ROW = 16 << 10;

    private final TestRange range = new TestRange();
    private final Random random = new Random(3);
    private final List<RowMutation> sentMutations = new ArrayList<>();
    private final ChangeLogCache cache = new ChangeLogCache();
    private SimulatedStore laggingStore;
    private FeedPosition position;

    @ParameterizedTest
    @ValueSource(longs = {0, 15_000, 1 << 20})
    void reachesTheResultOfLiveFramesDespiteConcurrentWritesAndNewReaders(long cacheBytesPerRound) {
        for (int round = 0; round < 300; round++) {
            cache.limitGrowth(cacheBytesPerRound);
            detachSubscriber();
            applyRandomWrites(1 + random.nextInt(100));
            int maxChunkRows = 1 + random.nextInt(4);
            CatchUpReader reader = createReader(maxChunkRows);
            do {
                applyChunk(reader);
                if (!position.isExact()) {
                    applyRandomWrites(random.nextInt(2));
                    reader = random.nextInt(4) == 0 ? createReader(maxChunkRows) : reader;
                }
            } while (!position.isExact());
            assertSubscriberIsCurrent();
        }
        assertThat(cache.getByteCount()).isBetween(Math.min(1, cacheBytesPerRound), 300 * cacheBytesPerRound);
    }

    @Test
    void catchesUpFromRecordsOfFormatOne() {
        for (int round = 0; round < 30; round++) {
            detachSubscriber();
            applyRandomWrites(30);
            FormatOneChangeLog.rewriteRecords(range.baseStore, TestRange.KEYSPACE);
            applyRandomWrites(random.nextInt(5));
            catchUp(2);
        }
    }

    @Test
    void deletesLargeCellThatRowLostBeforeItsMove() {
        insertLargeRows(2);
        detachSubscriber();
        update(0, TestRange.NOTE, "x");
        update(1, TestRange.STATUS, "loaded");
        update(0, TestRange.DEPOT, "south");

        catchUp(1);

        assertThat(dumpFamily(laggingStore, Family.LARGE_CELLS)).hasSize(1);
    }

    @Test
    void sendsEachRowOnceAndNoUnchangedLargeCell() {
        insertLargeRows(50);
        detachSubscriber();
        for (int number = 0; number < 500; number++) {
            update(number % 50, TestRange.STATUS, "status" + number);
        }

        catchUp(8);

        assertThat(sentMutations)
                .hasSize(50)
                .allMatch(mutation -> mutation.largeValues().isEmpty());
    }

    @Test
    void sendsOneDeleteAndOneLargeCellForManyMovesOfARow() {
        insertLargeRows(10);
        detachSubscriber();
        for (int number = 0; number < 200; number++) {
            update(number % 10, TestRange.DEPOT, "depot" + number);
        }

        catchUp(1);

        assertThat(sentMutations).hasSize(20);
        assertThat(sentMutations).flatMap(RowMutation::largeValues).hasSize(10);
    }

    @Test
    void sendsOnlyTheLargeCellThatChanged() {
        insertLargeRows(1);
        detachSubscriber();
        update(0, TestRange.STATUS, LARGE_NOTE);

        catchUp(1);

        assertThat(sentMutations)
                .flatMap(RowMutation::largeValues)
                .extracting(RowMutation.LargeValue::columnId)
                .containsExactly(TestRange.STATUS);
    }

    @Test
    void sendsNothingForRowsThatWereInsertedAndDeletedMeanwhile() {
        detachSubscriber();
        insertLargeRows(10);
        for (int stop = 0; stop < 10; stop++) {
            update(stop, TestRange.DEPOT, null);
        }

        catchUp(1);

        assertThat(sentMutations).isEmpty();
    }

    /** A reader of one row a chunk holds about 64 pending rows. */
    @Test
    void sendsLargeCellOfALateMoveWhenTheSpanHasMoreRowsThanAReaderHolds() {
        insertLargeRows(200);
        detachSubscriber();
        for (int stop = 0; stop < 200; stop++) {
            update(stop, TestRange.STATUS, "loaded");
        }
        update(0, TestRange.DEPOT, "south");

        CatchUpReader reader = createReader(1);
        applyChunk(reader);

        assertThat(sentMutations).flatMap(RowMutation::largeValues).hasSize(1);
        catchUp(1);
    }

    @Test
    void limitsTheBytesOfAChunkOfLargeRows() {
        detachSubscriber();
        long cursor = position.cursor();
        for (int stop = 0; stop < 20; stop++) {
            range.write(
                    WriteTimestamp.NONE,
                    TestRange.update(stop, TestRange.DEPOT, "north"),
                    TestRange.update(stop, TestRange.NOTE, "x".repeat(1 << 20)));
        }

        applyChunk(createReader(CatchUpReader.MAX_CHUNK_ROWS));

        assertThat(sentMutations).hasSizeBetween(1, 5);
        assertThat(position.cursor()).isEqualTo(cursor + sentMutations.size());
    }

    @Test
    void limitsTheBytesOfAChunkWithinOneEntryWhoseRowsHaveGrown() {
        detachSubscriber();
        range.write(
                WriteTimestamp.NONE,
                IntStream.range(0, 20)
                        .mapToObj(stop -> TestRange.update(stop, TestRange.DEPOT, "north"))
                        .toArray(RowOperation[]::new));
        IntStream.range(0, 20).forEach(stop -> update(stop, TestRange.NOTE, "x".repeat(1 << 20)));
        CatchUpReader reader = createReader(CatchUpReader.MAX_CHUNK_ROWS);

        do {
            assertThat(applyPartialChunk(reader).size()).isBetween(1, 5);
        } while (!position.isExact());

        assertSubscriberIsCurrent();
    }

    /** After a copy, the subscriber may hold a row under each key that it had from the cursor to the high-water mark. */
    @ParameterizedTest(name = "{0} distinct keys")
    @ValueSource(ints = {3, 1000})
    void limitsTheRemovedKeysOfARowThatMovedDuringACopy(int keyCount) {
        insertLargeRows(1);
        detachSubscriber();
        IntStream.range(0, 1000).forEach(number -> update(0, TestRange.DEPOT, "depot" + number % keyCount));
        update(0, TestRange.DEPOT, "north");
        position = new FeedPosition(SegmentState.COMPLETE, position.cursor(), range.getAppliedIndex(), 0L, null);
        CatchUpReader reader = createReader(1);

        do {
            assertThat(applyPartialChunk(reader).size()).isLessThan(100);
        } while (!position.isExact());

        assertThat(sentMutations.size()).isLessThanOrEqualTo(keyCount + 2);
        assertSubscriberIsCurrent();
    }

    @Test
    void reachesTheResultOfLiveFramesWhenRemovedKeysAreSentEarly() {
        for (int round = 0; round < 300; round++) {
            detachSubscriber();
            applyRandomWrites(1 + random.nextInt(100));
            long maxPendingBytes = 1L + random.nextInt(2000);
            CatchUpReader reader = createReader(2, maxPendingBytes);

            applyPartialChunk(reader);
            for (int chunkCount = 0; !position.isExact(); chunkCount++) {
                if (chunkCount < 20) {
                    applyRandomWrites(random.nextInt(3));
                    reader = random.nextInt(4) == 0 ? createReader(2, maxPendingBytes) : reader;
                }
                applyPartialChunk(reader);
            }

            assertSubscriberIsCurrent();
        }
    }

    @Test
    void reportsThatTheChangeLogIsTrimmedPastTheCursor() {
        applyRandomWrites(10);
        var changeLog = new ChangeLog(range.baseStore, TestRange.KEYSPACE);
        range.baseStore.write(changeLog.planTrim(changeLog.findTrimIndex(6, Long.MAX_VALUE, Long.MAX_VALUE, 0)));

        position = FeedPosition.createExact(4, 0);
        assertThat(readChunk(createReader(10))).isEqualTo(CatchUpReader.NoChunk.CHANGE_LOG_TRIMMED);
        position = FeedPosition.createExact(5, 0);
        assertThat(readChunk(createReader(10))).isInstanceOf(CatchUpReader.Chunk.class);
    }

    @Test
    void sendsNoRowThatHasChangedInTheStore() {
        insertLargeRows(1);
        detachSubscriber();
        update(0, TestRange.DEPOT, "south");
        WriteSet writes = new WriteSet();
        RowStorage.deleteRows(TestRange.KEYSPACE.getRowKeys(TestRange.TABLE.id()), writes);
        range.baseStore.write(writes);

        assertThatThrownBy(() -> readChunk(createReader(10))).isInstanceOf(DriftException.class);
    }

    private void insertLargeRows(int rowCount) {
        for (int stop = 0; stop < rowCount; stop++) {
            update(stop, TestRange.NOTE, LARGE_NOTE);
            update(stop, TestRange.DEPOT, "north");
        }
    }

    private void update(int stop, int columnId, String value) {
        range.write(WriteTimestamp.NONE, TestRange.update(stop, columnId, value));
    }

    private void applyRandomWrites(int writeCount) {
        for (int count = 0; count < writeCount; count++) {
            if (random.nextInt(3) == 0) {
                update(random.nextInt(12), TestRange.STATUS, "status" + count);
            } else {
                range.apply(range.encodeRandomWrite(random));
            }
        }
    }

    private void detachSubscriber() {
        range.viewStore.flush();
        laggingStore = range.viewStore.copy();
        position = FeedPosition.createExact(range.getAppliedIndex(), 0);
    }

    private void catchUp(int maxChunkRows) {
        CatchUpReader reader = createReader(maxChunkRows);
        do {
            applyChunk(reader);
        } while (!position.isExact());
        assertSubscriberIsCurrent();
    }

    private void assertSubscriberIsCurrent() {
        assertThat(position.cursor()).isEqualTo(range.getAppliedIndex());
        for (Family family : List.of(Family.ROWS, Family.LARGE_CELLS)) {
            assertThat(dumpFamily(laggingStore, family)).isEqualTo(dumpFamily(range.viewStore, family));
        }
    }

    private void applyChunk(CatchUpReader reader) {
        long oldCursor = position.cursor();
        applyPartialChunk(reader);
        assertThat(position.cursor()).isGreaterThan(oldCursor);
    }

    /** Applies a chunk that need not move the cursor, and returns its mutations. */
    private List<RowMutation> applyPartialChunk(CatchUpReader reader) {
        CatchUpReader.Result result = readChunk(reader);
        while (result == CatchUpReader.NoChunk.SCANNING) {
            result = readChunk(reader);
        }
        CatchUpReader.Chunk chunk = (CatchUpReader.Chunk) result;
        assertThat(chunk.position().highWaterMark()).isGreaterThanOrEqualTo(position.highWaterMark());
        WriteSet writes = new WriteSet();
        chunk.mutations().forEach(mutation -> mutation.addTo(writes));
        laggingStore.write(writes);
        sentMutations.addAll(chunk.mutations());
        position = chunk.position();
        return chunk.mutations();
    }

    private CatchUpReader.Result readChunk(CatchUpReader reader) {
        return reader.readChunk(range.baseStore, VIEW, List.of(TestRange.NOTE, TestRange.STATUS));
    }

    private CatchUpReader createReader(int maxChunkRows) {
        return createReader(maxChunkRows, maxChunkRows * PENDING_BYTES_PER_CHUNK_ROW);
    }

    private CatchUpReader createReader(int maxChunkRows, long maxPendingBytes) {
        BitSet viewRanges = BitSet.valueOf(new long[] {1});
        return new CatchUpReader(
                TestRange.KEYSPACE, TestRange.VIEW_ID, viewRanges, position, maxChunkRows, maxPendingBytes, cache);
    }
}
