package io.rangeview.storage.resident;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreModel;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real threads move rows, and store a cursor with their digest in the same batch. Each snapshot and each checkpoint must match its cursors,
 * and have the batches that ended before it.
 */
@Timeout(value = 20, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD) // A corrupt tree hangs.
class SnapshotStressTest {
    private static final int WRITER_COUNT = 3;
    private static final int ROWS_PER_WRITER = 24;
    private static final int POSITION_COUNT = 4096;

    private final AtomicLongArray endedBatchCounts = new AtomicLongArray(WRITER_COUNT);
    private final AtomicLong checkedSnapshotCount = new AtomicLong();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotsAndCheckpointsHaveWholeBatches(boolean isReadByKey) {
        try (var fixture = new StressFixture(48 << 10, 16 << 10, isReadByKey)) {
            ResidentStore store = fixture.getStore();
            for (int index = 0; index < WRITER_COUNT; index++) {
                fixture.addWriterThread(new RowMover(fixture, index)::moveRows);
            }
            fixture.addBackgroundThread(random -> checkSnapshot(store, random));
            fixture.addBackgroundThread(random -> checkSnapshot(store, random));
            ResidentAccess access = store.openResidentAccess();
            fixture.addBackgroundThread(_ -> {
                // Frequent snapshots raise the epoch while writers announce it.
                try (StoreSnapshot snapshot = access.tryOpenSnapshot()) {
                    if (snapshot != null) {
                        assertThat(snapshot.get(Family.STATE, new byte[] {0}))
                                .as("cursor read twice")
                                .isEqualTo(snapshot.get(Family.STATE, new byte[] {0}));
                    }
                }
            });
            fixture.addBackgroundThread(_ -> {
                try (TierSnapshot checkpoint = fixture.getTier().getSnapshot()) {
                    checkDigests(checkpoint, false);
                }
                LockSupport.parkNanos(200_000);
            });

            fixture.runThreads(30_000);

            assertThat(checkedSnapshotCount.get()).isPositive();
            assertThat(store.getNextFlushNumber()).isGreaterThan(1);
        }
    }

    private void checkSnapshot(ResidentStore store, SplittableRandom random) {
        long[] minBatchCounts = new long[WRITER_COUNT];
        Arrays.setAll(minBatchCounts, endedBatchCounts::get);
        try (StoreSnapshot snapshot = random.nextInt(4) == 0 ? store.openSnapshot() : store.openCachingSnapshot()) {
            long[] batchCounts = checkDigests(snapshot, random.nextBoolean());
            for (int index = 0; index < WRITER_COUNT; index++) {
                assertThat(batchCounts[index])
                        .as("batches in a snapshot")
                        .isGreaterThanOrEqualTo(minBatchCounts[index]);
            }
            if (random.nextInt(64) == 0) {
                LockSupport.parkNanos(random.nextLong(10_000_000));
                if (random.nextBoolean()) {
                    List<KeyRange> keys = List.of(StoreModel.ALL_KEYS);
                    snapshot.narrowTo(Map.of(Family.ROWS, keys, Family.STATE, keys));
                }
                assertThat(checkDigests(snapshot, random.nextBoolean())).isEqualTo(batchCounts);
            }
        }
        checkedSnapshotCount.incrementAndGet();
    }

    /** Returns the batch count of each writer. */
    private static long[] checkDigests(StoreReader reader, boolean isReversed) {
        long[] digests = new long[WRITER_COUNT];
        KeyRange keys = StoreModel.ALL_KEYS;
        try (StoreIterator rows = reader.openIterator(Family.ROWS, keys.start(), keys.end(), isReversed, false)) {
            while (rows.next()) {
                byte[] key = rows.getKey();
                digests[key[Integer.BYTES]] += hashRow(key, rows.getValue());
            }
        }
        long[] batchCounts = new long[WRITER_COUNT];
        for (int index = 0; index < WRITER_COUNT; index++) {
            byte[] cursor = reader.get(Family.STATE, new byte[] {(byte) index});
            batchCounts[index] = cursor == null ? 0 : ByteReader.getLong(cursor, 0);
            assertThat(digests[index])
                    .as("digest of writer %d after batch %d", index, batchCounts[index])
                    .isEqualTo(cursor == null ? 0 : ByteReader.getLong(cursor, Long.BYTES));
        }
        return batchCounts;
    }

    private static long hashRow(byte[] key, byte[] value) {
        return (Arrays.hashCode(key) * 0x9E3779B97F4A7C15L + 1) * (Arrays.hashCode(value) | 1L << 40);
    }

    private final class RowMover {
        private record FlushClaim(long flushNumber, long batchCount) {}

        private final StressFixture fixture;
        private final int writerIndex;
        private final byte[][] keys = new byte[ROWS_PER_WRITER][];
        private final long[] hashes = new long[ROWS_PER_WRITER];
        private final WriteSet writes = new WriteSet();
        private final Queue<FlushClaim> claims = new ArrayDeque<>();
        private long batchCount;

        RowMover(StressFixture fixture, int writerIndex) {
            this.fixture = fixture;
            this.writerIndex = writerIndex;
        }

        void moveRows(SplittableRandom random) {
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                moveRow(random.nextInt(ROWS_PER_WRITER), random);
            }
            byte[] cursorKey = {(byte) writerIndex};
            writes.put(
                    Family.STATE,
                    cursorKey,
                    new ByteWriter()
                            .writeLong(++batchCount)
                            .writeLong(Arrays.stream(hashes).sum())
                            .toByteArray());
            ResidentStore store = fixture.getStore();
            store.writePlanned(flushNumber -> {
                claims.add(new FlushClaim(flushNumber, batchCount));
                return writes;
            });
            writes.clearOperations();
            endedBatchCounts.set(writerIndex, batchCount);
            long durableCount = 0;
            while (!claims.isEmpty() && store.isFlushComplete(claims.element().flushNumber())) {
                durableCount = claims.remove().batchCount();
            }
            if (durableCount > 0) {
                try (TierSnapshot checkpoint = fixture.getTier().getSnapshot()) {
                    assertThat(ByteReader.getLong(requireNonNull(checkpoint.get(Family.STATE, cursorKey)), 0))
                            .as("batches in the tier after their flush")
                            .isGreaterThanOrEqualTo(durableCount);
                }
            }
        }

        private void moveRow(int rowIndex, SplittableRandom random) {
            byte[] oldKey = keys[rowIndex];
            if (oldKey != null && random.nextInt(200) == 0) {
                writes.deleteRange(Family.ROWS, oldKey, KeyRange.getSuccessor(oldKey));
            } else if (oldKey != null) {
                writes.delete(Family.ROWS, oldKey);
            }
            keys[rowIndex] = oldKey != null && random.nextInt(4) == 0
                    ? oldKey
                    : new ByteWriter()
                            .writeInt(random.nextInt(POSITION_COUNT))
                            .writeByte(writerIndex)
                            .writeByte(rowIndex)
                            .toByteArray();
            byte[] value = new byte[random.nextInt(50) == 0 ? 600 : random.nextInt(120)];
            Arrays.fill(value, (byte) batchCount);
            writes.put(Family.ROWS, keys[rowIndex], value);
            hashes[rowIndex] = hashRow(keys[rowIndex], value);
        }
    }
}
