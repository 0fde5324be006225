package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.deleteStops;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.table.command.Command;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition with more range tombstones than its header holds. */
final class HeaderPagesTest {
    private final TestRange range = new TestRange();

    @Test
    void takesAnyNumberOfDisjointDeletesAndStoresLittleForEach() {
        for (int firstStop = 0; firstStop < 30_000; firstStop += 1000) {
            deleteEach(firstStop, firstStop + 1000);
        }
        AtomicLong byteCount = new AtomicLong();
        range.baseStore.setWriteListener(writes -> byteCount.addAndGet(writes.getByteCount()));

        deleteEach(30_000, 30_001);

        assertThat(byteCount).hasValueLessThan(20_000);
        for (int stop : List.of(0, 63, 64, 255, 256, 10_000, 29_999, 30_000)) {
            assertThat(write(9, update(2 * stop, NOTE, "old"), update(2 * stop + 1, NOTE, "kept")))
                    .isTrue();
            assertThat(range.readValue(2 * stop, NOTE)).as("stop %d", 2 * stop).isNull();
            assertThat(range.readValue(2 * stop + 1, NOTE)).isEqualTo("kept");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void rowExistsExactlyIfItsTimestampIsAboveThatOfEveryCoveringDelete(int seed) {
        Random random = new Random(seed);
        int offset = 2000;
        long[] deleteMicros = new long[2 * offset];
        long[] writeMicros = new long[2 * offset];
        for (int step = 0; step < 3000; step++) {
            int index = random.nextInt(deleteMicros.length);
            int endIndex = Math.min(deleteMicros.length, index + 1 + random.nextInt(random.nextInt(20) == 0 ? 400 : 4));
            long micros = 1L + random.nextInt(1000);
            long laterMicros = 1L + random.nextInt(1000);
            int writtenIndex = random.nextBoolean() ? index : random.nextInt(writeMicros.length);
            assertThat(range.write(
                            WriteTimestamp.NONE,
                            new RowOperation.Timestamped(micros, deleteStops(index - offset, endIndex - offset)),
                            new RowOperation.Timestamped(laterMicros, update(writtenIndex - offset, NOTE, "value"))))
                    .isNull();
            IntStream.range(index, endIndex)
                    .forEach(covered -> deleteMicros[covered] = Math.max(deleteMicros[covered], micros));
            writeMicros[writtenIndex] = Math.max(writeMicros[writtenIndex], laterMicros);
        }

        assertThat(listHeaderKeys()).hasSizeGreaterThan(10);
        for (int index = 0; index < writeMicros.length; index++) {
            assertThat(range.readValue(index - offset, NOTE) != null)
                    .as("existence of stop %d", index - offset)
                    .isEqualTo(writeMicros[index] > deleteMicros[index]);
        }
    }

    @Test
    void purgeRemovesThePagesAndThenTheirMarkers() {
        deleteEach(0, 1000);
        List<byte[]> keys = listHeaderKeys();

        range.apply(Command.encodePurgeTombstones(TestRange.NOW_MICROS + TimeUnit.DAYS.toMicros(9), keys));
        assertThat(listHeaderKeys()).hasSameSizeAs(keys).hasSizeGreaterThan(1);

        range.apply(Command.encodePurgeTombstones(TestRange.NOW_MICROS + TimeUnit.DAYS.toMicros(12), keys));
        assertThat(listHeaderKeys()).isEmpty();
    }

    /** Deletes the even stops from twice {@code start} to before twice {@code end}, each by a range. */
    private void deleteEach(int start, int end) {
        assertThat(write(
                        10,
                        IntStream.range(start, end)
                                .mapToObj(stop -> deleteStops(2 * stop, 2 * stop + 1))
                                .toArray(RowOperation[]::new)))
                .isTrue();
    }

    private boolean write(long micros, RowOperation... operations) {
        return range.write(WriteTimestamp.ofExplicit(micros), operations) == null;
    }

    private List<byte[]> listHeaderKeys() {
        return TestRange.dumpFamily(range.baseStore, Family.ROWS).keySet().stream()
                .map(HexFormat.of()::parseHex)
                .filter(key -> RowKeys.getTableId(key) == TestRange.TABLE.id() && RowKeys.isPartitionHeaderKey(key))
                .toList();
    }
}
