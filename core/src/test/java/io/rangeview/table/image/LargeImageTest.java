package io.rangeview.table.image;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.table.apply.TestRange;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts the heap that the users of an image log allocate for one large image in a real store. */
final class LargeImageTest {
    private static final int LOG_ID = 1;
    private static final int IMAGE_BYTES = 24 << 20;

    private RocksStores stores;
    private Store store;
    private ImageLog log;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        stores = RocksStores.open(directory, 64 << 20);
        store = stores.getBaseStore();
        log = new ImageLog(store, TestRange.KEYSPACE, LOG_ID);
    }

    @AfterEach
    void closeStore() {
        stores.close();
    }

    @Test
    void storeCopiesNoImageAndKeepsItsWriterUntilTheFlushHasIt() {
        WriteSet writes = createEntry(10);
        long flushNumber = store.getNextFlushNumber();

        assertThat(measureAllocation(() -> store.write(writes))).isLessThan(IMAGE_BYTES / 4);

        assertThat(store.getNextFlushNumber()).isGreaterThan(flushNumber);
    }

    @Test
    void measuringTrimmingAndCheckingALogCopyNoImage() {
        store.write(createEntry(10));
        store.write(createEntry(20));
        store.flush();
        List<Long> indexes = new ArrayList<>();

        long allocatedBytes = measureAllocation(() -> {
            assertThat(log.countBytes()).isBetween(2L * IMAGE_BYTES, 2L * IMAGE_BYTES + 100);
            log.visitImageHeads(
                    ImagePosition.afterEntry(9),
                    Long.MAX_VALUE,
                    image -> indexes.add(image.position().index()));
            new ImageRecordScan(store, TestRange.KEYSPACE, List.of(LOG_ID), 0).checkChunk(Long.MAX_VALUE);
            store.write(log.planTrim(10, Long.MAX_VALUE, 0));
        });

        assertThat(allocatedBytes).isLessThan(IMAGE_BYTES / 2);
        assertThat(indexes).containsExactly(10L, 20L);
        assertThat(log.countBytes()).isBetween((long) IMAGE_BYTES, IMAGE_BYTES + 100L);
    }

    @Test
    void readerLearnsTheSizeOfARecordAndThenCopiesItOnce() {
        store.write(createEntry(10));
        store.flush();
        List<Integer> sizes = new ArrayList<>();

        long allocatedBytes = measureAllocation(() -> log.visitImages(
                ImagePosition.afterEntry(9),
                10,
                sizes::add,
                image -> sizes.add(image.payload().getRemaining())));

        assertThat(sizes).hasSize(2).allMatch(size -> size >= IMAGE_BYTES);
        assertThat(allocatedBytes).isLessThan(IMAGE_BYTES * 3L / 2);
    }

    @Test
    void snapshotEndsAChunkBeforeALargeRecord() {
        store.write(createEntry(10));
        var scan = new ImageRecordScan(store, TestRange.KEYSPACE, List.of(LOG_ID), 0);
        List<Integer> sizes = new ArrayList<>();

        scan.readChunk(1 << 18, record -> sizes.add(record.value().length));
        assertThat(sizes).isEmpty();
        int announcedBytes = scan.getNextLargeRecordBytes();
        scan.readChunk(1 << 18, record -> sizes.add(record.value().length));

        assertThat(sizes).containsExactly(announcedBytes);
    }

    private WriteSet createEntry(long index) {
        WriteSet writes = new WriteSet();
        var appender = new ImageAppender(store, TestRange.KEYSPACE, new Int2ObjectHashMap<>(), writes);
        appender.startEntry(index, index);
        appender.appendImage(LOG_ID, writer -> writer.writeRaw(new byte[IMAGE_BYTES]));
        appender.finishRecords();
        return writes;
    }

    private static long measureAllocation(Runnable task) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        task.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
