package io.rangeview.view.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.request.CutKeys;
import io.rangeview.request.CutPosition;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.FrameRows;
import io.rangeview.view.stream.StreamEvent;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The snapshot is at index 10 of the only base range, and the cut at index 20. */
final class FrameRecorderTest {
    private static final int VIEW_ID = 2;
    private static final KeyRange KEYS = RowKeys.getTokenKeyRange(VIEW_ID, 5, 5);
    private static final BitSet VIEW_RANGES = BitSet.valueOf(new long[] {1});

    private final MemoryAccount memory = new MemoryAccount(40_000);
    private final FrameRecorder recorder = new FrameRecorder(VIEW_ID, new CutKeys(List.of(KEYS)), memory);

    @Test
    void returnsTheSelectedRowsBetweenTheCursors() {
        addLiveFrame(5, 11, KEYS.start(), 1, 10, 11);
        addLiveFrame(11, 15, KEYS.end(), 1, 15);
        addLiveFrame(15, 25, KEYS.start(), 1, 20, 21);

        assertThat(finishRecording().getOperations())
                .extracting(put -> (int) ((WriteSet.Put) put).value()[0])
                .containsExactly(11, 20);
        recorder.close();
        assertThat(memory.getUsedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, 10, true", "5, 11, false", "19, 30, false", "20, 30, true"})
    void failsOnlyAfterACatchUpBetweenTheCursors(long fromCursor, long cursor, boolean isComplete) {
        List<RowMutation> rows = List.of(RowMutation.createDelete(KEYS.start(), List.of()));
        recorder.addFrame(
                0,
                VIEW_RANGES,
                new StreamEvent.Frame(1, FrameKind.CATCH_UP, fromCursor, FeedPosition.createExact(cursor, 0), 0, rows));

        assertThat(finishRecording() != null).isEqualTo(isComplete);
    }

    /** A row can have entered the keys before the cut, and left them after it. The catch-up then has no row for them. */
    @ParameterizedTest
    @CsvSource({"10, 20, true", "10, 21, false", "19, 30, false", "20, 30, true"})
    void failsAfterACatchUpPastTheCutWithoutASelectedRow(long fromCursor, long cursor, boolean isComplete) {
        List<RowMutation> rows = List.of(RowMutation.createDelete(KEYS.end(), List.of()));
        recorder.addFrame(
                0,
                VIEW_RANGES,
                new StreamEvent.Frame(1, FrameKind.CATCH_UP, fromCursor, FeedPosition.createExact(cursor, 0), 0, rows));

        assertThat(finishRecording() != null).isEqualTo(isComplete);
    }

    @Test
    void failsAndReleasesItsMemoryAboveItsShare() {
        addLiveFrame(10, 12, KEYS.start(), 6_000, 11, 12);

        assertThat(memory.getUsedBytes()).isZero();
        assertThat(finishRecording()).isNull();
    }

    /** Each record starts with its log index. */
    private void addLiveFrame(long fromCursor, long cursor, byte[] key, int recordBytes, long... logIndexes) {
        List<RowMutation> rows = Arrays.stream(logIndexes)
                .mapToObj(index -> new RowMutation(
                        key, Arrays.copyOf(new byte[] {(byte) index}, recordBytes), List.of(), List.of()))
                .toList();
        StreamEvent frame = new StreamEvent.Frame(
                1,
                FrameKind.LIVE,
                fromCursor,
                FeedPosition.createExact(cursor, 0),
                0,
                FrameRows.wrapMutations(rows),
                Arrays.stream(logIndexes).boxed().toList());
        recorder.addFrame(0, VIEW_RANGES, (StreamEvent.Frame) StreamEvent.readFrom(new ByteReader(frame.toBytes())));
    }

    private WriteSet finishRecording() {
        recorder.setEndCursors(List.of(20L));
        return recorder.finishRecording(new CutPosition(VIEW_RANGES, List.of(10L)));
    }
}
