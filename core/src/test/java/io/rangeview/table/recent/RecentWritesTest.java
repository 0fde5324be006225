package io.rangeview.table.recent;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteSlice;
import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deferred evictions must leave the state that evictions after each write leave. */
final class RecentWritesTest {
    private static final long START_MICROS = TimeUnit.DAYS.toMicros(20_000);
    private static final int WRITE_COUNT = 12_000;

    private final RecentWrites deferringWrites = new RecentWrites();
    private final RecentWrites observedWrites = new RecentWrites();

    /** The intervals make writes leave by their count, by both count and age, and by their age. */
    @ParameterizedTest
    @ValueSource(ints = {100, 30_000, 400_000})
    void deferredEvictionsChangeNoBoundAndNoCheckpoint(int maxIntervalMicros) {
        Random random = new Random(maxIntervalMicros);
        long nowMicros = START_MICROS;
        int timelyCount = 0;
        for (int index = 1; index <= WRITE_COUNT; index++) {
            nowMicros += random.nextInt(1000) == 0 ? TimeUnit.SECONDS.toMicros(40) : random.nextInt(maxIntervalMicros);
            RecentWrite write = createWrite(index, nowMicros, random);
            deferringWrites.addWrite(write, new ByteSlice(write.toBytes()));
            observedWrites.addWrite(write, new ByteSlice(write.toBytes()));

            long evictedMicros = observedWrites.getEvictedWrites().getMaxBoundMicros();
            assertThat(deferringWrites.mayHaveEvictedTimestamp(evictedMicros)).isTrue();
            RecentWrite next = createWrite(index + 1, nowMicros, random);
            if (deferringWrites.isTimely(next)) {
                timelyCount++;
                assertThat(observedWrites.listWritesSinceTimestamp(next)).isEmpty();
            }
            if (random.nextInt(700) == 0 || index == WRITE_COUNT) {
                assertThat(deferringWrites.toBytes()).isEqualTo(observedWrites.toBytes());
            }
        }
        assertThat(timelyCount).isGreaterThan(WRITE_COUNT / 2);
    }

    /** One write in ten has conditions, so that its eviction decodes it. */
    private static RecentWrite createWrite(long index, long nowMicros, Random random) {
        int flags = random.nextInt(10) == 0 ? LogPosition.IS_CONDITIONAL : 0;
        List<RowAccess> rows = Stream.generate(() -> new RowAccess(random.nextLong(), 32, 32, 0, flags))
                .limit(random.nextInt(50) == 0 ? 100 : 1)
                .toList();
        long foreignMicros = random.nextBoolean() ? 0 : nowMicros - random.nextInt(5000);
        return new RecentWrite(
                1 + random.nextInt(4),
                nowMicros - random.nextInt(2000),
                random.nextInt(40),
                random.nextInt(),
                nowMicros,
                true,
                rows,
                null,
                new LogPosition(index, nowMicros, nowMicros, foreignMicros, flags, null, null, List.of()));
    }
}
