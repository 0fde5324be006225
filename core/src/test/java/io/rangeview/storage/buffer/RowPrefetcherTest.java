package io.rangeview.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RowPrefetcherTest {
    private static final byte[] KEY = {1};

    private final List<Runnable> queuedTasks = new ArrayList<>();
    private final RowPrefetcher prefetcher = new RowPrefetcher(_ -> countRead(), queuedTasks::add);
    private byte readCount;

    @Test
    void answersOneReadFromThePrefetchedRow() {
        prefetcher.prefetchRow(KEY, _ -> true);
        queuedTasks.forEach(Runnable::run);

        assertThat(readCount).isOne();
        assertThat(prefetcher.readRow(KEY)).containsExactly(1);
        assertThat(prefetcher.readRow(KEY)).containsExactly(2);
    }

    @Test
    void readsOnceIfTheReaderPrecedesThePrefetch() {
        prefetcher.prefetchRow(KEY, _ -> true);

        assertThat(prefetcher.readRow(KEY)).containsExactly(1);
        queuedTasks.forEach(Runnable::run);
        assertThat(readCount).isOne();
    }

    @Test
    void distinguishesKeysWithEqualHashes() {
        prefetcher.prefetchRow(new byte[] {0, 31}, _ -> true);
        queuedTasks.forEach(Runnable::run);

        assertThat(prefetcher.readRow(new byte[] {1, 0})).containsExactly(2);
    }

    @Test
    void reportsFailedPrefetchToTheReader() {
        var failingPrefetcher = new RowPrefetcher(
                _ -> {
                    throw new CorruptionException("injected failure");
                },
                Runnable::run);
        failingPrefetcher.prefetchRow(KEY, _ -> true);

        assertThatThrownBy(() -> failingPrefetcher.readRow(KEY)).isInstanceOf(CorruptionException.class);
    }

    /** The values are too large for the row cache, which would hide an outdated prefetch. */
    @Test
    void storeNeverReturnsRowPrefetchedBeforeWrite(@TempDir Path directory) {
        byte[] value = new byte[10_000];
        try (RocksStores stores = RocksStores.open(directory, 64 << 20)) {
            Store store = stores.getBaseStore();
            WriteSet writes = new WriteSet();
            for (byte row = 0; row < 100; row++) {
                store.prefetchRow(new byte[] {row});
                writes.put(Family.ROWS, new byte[] {row}, value);
            }
            store.write(writes);
            store.flush();
            WriteSet laterWrites = new WriteSet();
            laterWrites.put(Family.STATE, KEY, value);
            store.write(laterWrites);
            store.flush();

            for (byte row = 0; row < 100; row++) {
                assertThat(store.get(Family.ROWS, new byte[] {row})).isEqualTo(value);
            }
        }
    }

    private byte[] countRead() {
        return new byte[] {++readCount};
    }
}
