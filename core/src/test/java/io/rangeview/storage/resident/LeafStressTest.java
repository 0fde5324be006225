package io.rangeview.storage.resident;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Real threads read and load rows while others overwrite them with varying sizes, so that leaves are split, merged, evicted and recycled. A
 * value encodes its key and version. No row is ever absent, and no read may be older than the last write that ended before it.
 */
@Timeout(value = 20, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD) // A corrupt tree hangs.
class LeafStressTest {
    private static final int WRITER_COUNT = 2;
    private static final int SCANNED_ROW_COUNT = 20;

    private AtomicIntegerArray endedVersions = new AtomicIntegerArray(0);

    @ParameterizedTest
    @CsvSource({"40, 16, true", "3000, 256, true", "3000, 256, false"})
    void readersAcceptNoTornOrOutdatedRow(int rowCount, int capacityKibibytes, boolean isReadByKey) {
        endedVersions = new AtomicIntegerArray(rowCount);
        try (var fixture = new StressFixture(capacityKibibytes << 10, capacityKibibytes << 6, isReadByKey)) {
            ResidentStore store = fixture.getStore();
            for (int id = 0; id < rowCount; id++) {
                writeRow(store, id);
            }
            for (int index = 0; index < WRITER_COUNT; index++) {
                int writerIndex = index;
                fixture.addWriterThread(random -> {
                    int id = random.nextInt(rowCount / WRITER_COUNT) * WRITER_COUNT + writerIndex;
                    checkRow(id, endedVersions.get(id), store.get(Family.ROWS, encodeKey(id)));
                    writeRow(store, id);
                });
            }
            ResidentAccess access = store.openResidentAccess();
            var loadPermits = new Semaphore(8);
            fixture.addBackgroundThread(random -> findRow(access, loadPermits, random.nextInt(rowCount)));
            fixture.addBackgroundThread(random -> {
                int id = random.nextInt(rowCount);
                checkRow(id, endedVersions.get(id), store.get(Family.ROWS, encodeKey(id)));
            });
            fixture.addBackgroundThread(
                    random -> scanRows(store, random.nextInt(rowCount - SCANNED_ROW_COUNT), random));

            fixture.runThreads(60_000);

            loadPermits.acquireUninterruptibly(8);
            assertThat(store.getCacheUsage().hitCount()).isPositive();
        }
    }

    private void writeRow(ResidentStore store, int id) {
        int version = endedVersions.get(id) + 1;
        var writes = new WriteSet();
        writes.put(Family.ROWS, encodeKey(id), encodeRow(id, version));
        store.write(writes);
        endedVersions.set(id, version);
    }

    private void findRow(ResidentAccess access, Semaphore loadPermits, int id) {
        int minVersion = endedVersions.get(id);
        byte[] key = encodeKey(id);
        var value = new ByteWriter();
        ResidentAccess.Lookup lookup = access.findRecord(Family.ROWS, new ByteSlice(key), value);
        if (lookup != ResidentAccess.Lookup.NOT_RESIDENT) {
            checkRow(id, minVersion, lookup == ResidentAccess.Lookup.FOUND ? value.toByteArray() : null);
        } else if (loadPermits.tryAcquire()) {
            var keys = new KeyBatch();
            keys.addKey(key, 0, key.length);
            access.loadKeys(keys, _ -> loadPermits.release());
        }
    }

    private void scanRows(ResidentStore store, int firstId, SplittableRandom random) {
        int[] minVersions = new int[SCANNED_ROW_COUNT];
        Arrays.setAll(minVersions, index -> endedVersions.get(firstId + index));
        boolean isReversed = random.nextBoolean();
        byte[] end = encodeKey(firstId + SCANNED_ROW_COUNT);
        try (StoreSnapshot snapshot = store.openCachingSnapshot();
                StoreIterator rows = snapshot.openIterator(Family.ROWS, encodeKey(firstId), end, isReversed, false)) {
            for (int count = 0; count < SCANNED_ROW_COUNT; count++) {
                int index = isReversed ? SCANNED_ROW_COUNT - 1 - count : count;
                assertThat(rows.next()).as("a further row").isTrue();
                assertThat(rows.getKey()).isEqualTo(encodeKey(firstId + index));
                checkRow(firstId + index, minVersions[index], rows.getValue());
            }
            assertThat(rows.next()).isFalse();
        }
    }

    private static void checkRow(int id, int minVersion, byte @Nullable [] row) {
        int version = row == null || row.length < Integer.BYTES ? -1 : ByteReader.getInt(row, 0);
        if (version < minVersion || !Arrays.equals(row, encodeRow(id, version))) {
            throw new AssertionError(
                    "row " + id + " has version " + version + ", expected an intact one from " + minVersion);
        }
    }

    private static byte[] encodeKey(int id) {
        return new ByteWriter().writeLong(1).writeInt(id).toByteArray();
    }

    private static byte[] encodeRow(int id, int version) {
        int hash = ((id * 31 + version) * 0x9E3779B9) >>> 8;
        byte[] filler = new byte[hash % 97 == 0 ? 700 : hash % 250];
        Arrays.fill(filler, (byte) hash);
        return new ByteWriter().writeInt(version).writeInt(id).writeRaw(filler).toByteArray();
    }
}
