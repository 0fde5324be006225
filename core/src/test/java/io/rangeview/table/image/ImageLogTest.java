package io.rangeview.table.image;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.collections.Int2ObjectHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ImageLogTest {
    private static final RangeKeyspace KEYSPACE = new RangeKeyspace(new RangeLayout(4), 3);
    private static final int LOG_ID = 6;

    private final SimulatedStore store = new SimulatedStore(new SplittableRandom(1));
    private final ImageLog log = new ImageLog(store, KEYSPACE, LOG_ID);

    /** Entry i has one image with time i, for i = 10, 20, up to 1000. No batch has a cached end, as after a restart. */
    @BeforeEach
    void appendImages() {
        WriteSet writes = new WriteSet();
        log.startAfterEntry(5, writes);
        store.write(writes);
        for (long index = 10; index <= 1000; index += 10) {
            appendEntry(index, 1, 100);
        }
    }

    @Test
    void aPositionBeforeTheStartIsAGap() {
        assertThat(listIndexesAfter(4)).isNull();
        assertThat(listIndexesAfter(5)).hasSize(100);
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 20, 370, 990, 1000})
    void trimmingByTimeExpiresOnlyThePositionsBeforeATrimmedImage(long cutoffMicros) {
        store.write(log.planTrim(cutoffMicros, Long.MAX_VALUE, 0));

        assertThat(listIndexesAfter(cutoffMicros - 1)).isNull();
        assertThat(listIndexesAfter(cutoffMicros)).hasSize((int) (1000 - cutoffMicros) / 10);
        assertThat(log.planTrim(cutoffMicros, Long.MAX_VALUE, 0).isEmpty()).isTrue();
    }

    @Test
    void trimmingByBytesKeepsTheNewestImages() {
        store.write(log.planTrim(0, 400, 0));

        assertThat(log.countBytes()).isBetween(300L, 400L);
        assertThat(listIndexesAfter(970)).containsExactly(980L, 990L, 1000L);
    }

    @Test
    void anIdlePositionOutlastsTheWholeLog() {
        store.write(log.planTrim(5000, 0, 0));
        appendEntry(9000, 1, 100);

        assertThat(listIndexesAfter(1000)).containsExactly(9000L);
        assertThat(listIndexesAfter(999)).isNull();
    }

    @Test
    void anEntryOfSeveralRecordsIsReadFromAnyOfItsImages() {
        appendEntry(2000, 10, 30_000);
        List<Integer> ordinals = new ArrayList<>();

        assertThat(log.visitImages(
                        new ImagePosition(2000, 3),
                        2000,
                        image -> ordinals.add(image.position().ordinal())))
                .isTrue();
        assertThat(ordinals).containsExactly(4, 5, 6, 7, 8, 9);
    }

    @Test
    void aMissingRecordIsAGap() {
        WriteSet writes = new WriteSet();
        writes.delete(Family.CHANGE_LOG, ImageKeys.encodeKey(KEYSPACE, LOG_ID, new ImagePosition(500, 0)));
        store.write(writes);

        assertThat(listIndexesAfter(400)).isNull();
        assertThat(listIndexesAfter(500)).hasSize(50);
    }

    private void appendEntry(long index, int imageCount, int payloadBytes) {
        WriteSet writes = new WriteSet();
        ImageAppender appender = new ImageAppender(store, KEYSPACE, new Int2ObjectHashMap<>(), writes);
        appender.startEntry(index, index);
        for (int ordinal = 0; ordinal < imageCount; ordinal++) {
            appender.appendImage(LOG_ID, writer -> writer.writeRaw(new byte[payloadBytes]));
        }
        appender.finishRecords();
        store.write(writes);
    }

    /** Returns null for a gap. */
    private List<Long> listIndexesAfter(long index) {
        List<Long> indexes = new ArrayList<>();
        return log.visitImages(
                        ImagePosition.afterEntry(index),
                        Long.MAX_VALUE,
                        image -> indexes.add(image.position().index()))
                ? indexes
                : null;
    }
}
